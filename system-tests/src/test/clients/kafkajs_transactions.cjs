// Copies `input` to `output` in transactions of one record, and aborts each first attempt.
const { Kafka, logLevel } = require("kafkajs");

/**
 * @param {string} bootstrap
 * @param {string} inputTopic
 * @param {string} outputTopic
 * @param {number} recordCount
 * @returns {Promise<void>}
 */
async function copyRecords(bootstrap, inputTopic, outputTopic, recordCount) {
  const kafka = new Kafka({ brokers: bootstrap.split(","), logLevel: logLevel.NOTHING });
  const producer = kafka.producer({ transactionalId: outputTopic, idempotent: true, maxInFlightRequests: 1 });
  const consumer = kafka.consumer({ groupId: outputTopic, maxWaitTimeInMs: 200 });
  await producer.connect();
  await consumer.subscribe({ topic: inputTopic, fromBeginning: true });
  let copiedCount = 0;
  await new Promise((resolve, reject) => {
    consumer.on(consumer.events.CRASH, reject);
    consumer.run({
      autoCommit: false,
      eachMessage: async ({ partition, message }) => {
        if (copiedCount === recordCount) return;
        for (const commits of [false, true]) {
          const transaction = await producer.transaction();
          await transaction.send({ topic: outputTopic, messages: [{ value: message.value, partition: 0 }] });
          const partitions = [{ partition, offset: String(Number(message.offset) + 1) }];
          await transaction.sendOffsets({ consumerGroupId: outputTopic, topics: [{ topic: inputTopic, partitions }] });
          await (commits ? transaction.commit() : transaction.abort());
        }
        if (++copiedCount === recordCount) resolve(undefined);
      },
    });
  });
  await consumer.disconnect();
  await producer.disconnect();
}

copyRecords(process.argv[2], process.argv[3], process.argv[4], Number(process.argv[5]));
