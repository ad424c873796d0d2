// Drives KafkaJS with the same command line as client_command.py.
const { readFileSync } = require("node:fs");
const { setTimeout: sleep } = require("node:timers/promises");
const { CompressionTypes, ConfigResourceTypes, Kafka, logLevel } = require("kafkajs");

const PARTITION_COUNT = 4;
const SEND_INTERVAL_MILLIS = 2;

const [bootstrap, topic, command, ...commandArguments] = process.argv.slice(2);
const kafka = new Kafka({ brokers: bootstrap.split(","), logLevel: logLevel.NOTHING });

/**
 * @param {(admin: import("kafkajs").Admin) => Promise<void>} action
 * @returns {Promise<void>}
 */
async function runAdminAction(action) {
  const admin = kafka.admin();
  await admin.connect();
  await action(admin);
  await admin.disconnect();
}

/**
 * @param {import("kafkajs").Admin} admin
 * @returns {Promise<void>}
 */
async function createTopic(admin) {
  const configEntries = [{ name: "segment.bytes", value: "262144" }];
  await admin.createTopics({ topics: [{ topic, numPartitions: PARTITION_COUNT, configEntries }] });
  const { resources } = await admin.describeConfigs({
    includeSynonyms: false,
    resources: [{ type: ConfigResourceTypes.TOPIC, name: topic, configNames: ["segment.bytes"] }],
  });
  console.log(resources[0].configEntries[0].configValue);
}

/**
 * @param {string} partition
 * @param {string} codec "gzip" or "none": KafkaJS includes no other codec.
 * @returns {Promise<void>}
 */
async function produceValues(partition, codec) {
  const producer = kafka.producer();
  const compression = codec === "gzip" ? CompressionTypes.GZIP : CompressionTypes.None;
  await producer.connect();
  for (const value of readFileSync(0, "utf8").split("\n")) {
    await producer.send({ topic, compression, messages: [{ partition: Number(partition), value }] });
    await sleep(SEND_INTERVAL_MILLIS);
  }
  await producer.disconnect();
}

/**
 * Prints records until each partition has delivered lastValue.
 * @param {string} lastValue
 * @returns {Promise<void>}
 */
async function printRecords(lastValue) {
  const consumer = kafka.consumer({ groupId: topic, maxWaitTimeInMs: 500 });
  /** @type {Set<number>} */
  const finishedPartitions = new Set();
  await consumer.subscribe({ topic, fromBeginning: true });
  await new Promise((resolve, reject) => {
    /** @type {import("kafkajs").EachMessageHandler} */
    const eachMessage = async ({ partition, message }) => {
      console.log([partition, message.offset, message.value].join(" "));
      if (String(message.value) === lastValue) finishedPartitions.add(partition);
      if (finishedPartitions.size === PARTITION_COUNT) resolve(undefined);
    };
    consumer.run({ eachMessage }).catch(reject);
  });
  await consumer.disconnect();
}

/** @type {Record<string, (...commandArguments: string[]) => Promise<void>>} */
const commands = {
  create: () => runAdminAction(createTopic),
  produce: produceValues,
  consume: printRecords,
  delete: () => runAdminAction((admin) => admin.deleteTopics({ topics: [topic] })),
};
commands[command](...commandArguments);
