// Deletes a topic with a short timeout, and prints whether the call failed.
const { Kafka, logLevel } = require("kafkajs");

const TIMEOUT_MILLIS = 3000;

const [bootstrap, topic] = process.argv.slice(2);
const admin = new Kafka({
  brokers: bootstrap.split(","),
  connectionTimeout: TIMEOUT_MILLIS,
  logLevel: logLevel.NOTHING,
  requestTimeout: TIMEOUT_MILLIS,
  retry: { retries: 0 },
}).admin();

admin.connect().then(async () => {
  console.log(await admin.deleteTopics({ topics: [topic] }).then(() => "deleted", () => "failed"));
  process.exit(0);
});
