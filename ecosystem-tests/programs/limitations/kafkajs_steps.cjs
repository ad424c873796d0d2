// @ts-check
// The KafkaJS side of ClientLimitationsAcceptance. Usage: SCENARIO BOOTSTRAP TOPIC.
// Each line of standard input is the JSON of one send's messages. Each send prints one line.
const { createInterface } = require('node:readline');
const { Kafka, logLevel, Partitioners } = require('kafkajs');

const [scenario, bootstrap, topic] = process.argv.slice(2);

/** @returns {Promise<void>} */
async function sendMessages() {
  const kafka = new Kafka({
    brokers: [bootstrap],
    logLevel: logLevel.NOTHING,
    requestTimeout: 3000,
    enforceRequestTimeout: true,
  });
  const producer = kafka.producer({
    idempotent: scenario === 'send_idempotently',
    retry: { retries: 1 },
    createPartitioner: Partitioners.DefaultPartitioner,
  });
  await producer.connect();
  for await (const line of createInterface({ input: process.stdin })) {
    try {
      const results = await producer.send({ topic, messages: JSON.parse(line) });
      console.log(`stored at [${results.map((result) => result.baseOffset)}]`);
    } catch {
      console.log('failed');
    }
  }
}

sendMessages();
