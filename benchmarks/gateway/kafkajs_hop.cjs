// Measures KafkaJS against a running local cluster, and prints one JSON object.
// Usage: node kafkajs_hop.cjs BOOTSTRAP CLUSTER_DIRECTORY PARTITION_COUNT
const assert = require("assert");
const fs = require("fs");
const { Kafka, Partitioners, logLevel } = require("kafkajs");

const [bootstrap, clusterDirectory, partitionArgument] = process.argv.slice(2);
const PARTITION_COUNT = Number(partitionArgument);
const LATENCY_SAMPLE_COUNT = 1500;
const WARMUP_SAMPLE_COUNT = 500;
const RECORD_BYTES = 4096;
const RECORDS_PER_SEND = 200;
const SEND_COUNT = 600;
const CONCURRENT_SEND_COUNT = 4;
const BULK_GIB = (RECORD_BYTES * RECORDS_PER_SEND * SEND_COUNT) / 2 ** 30;
const CLOCK_TICKS_PER_SECOND = 100;

const kafka = new Kafka({ brokers: [bootstrap], logLevel: logLevel.NOTHING });
const producer = kafka.producer({ createPartitioner: Partitioners.DefaultPartitioner });

// The probability of a partition is roughly inverse to its rank.
const drawPartition = () => Math.floor((PARTITION_COUNT + 1) ** Math.random()) - 1;

function readBrokerCpuSeconds() {
  const { brokers } = JSON.parse(fs.readFileSync(`${clusterDirectory}/cluster.json`));
  const tickCounts = brokers.map(({ pid }) => {
    const fields = fs.readFileSync(`/proc/${pid}/stat`, "utf8").split(") ")[1].split(" ");
    return Number(fields[11]) + Number(fields[12]);
  });
  return tickCounts.reduce((sum, count) => sum + count) / CLOCK_TICKS_PER_SECOND;
}

function summarizeMillis(samples) {
  const sorted = samples.slice(WARMUP_SAMPLE_COUNT).sort((first, second) => first - second);
  const selectQuantile = (quantile) => Number(sorted[Math.floor(quantile * sorted.length)].toFixed(2));
  return { p50: selectQuantile(0.5), p99: selectQuantile(0.99) };
}

async function measureTransfer(transfer) {
  const [startMillis, startCpuSeconds] = [performance.now(), readBrokerCpuSeconds()];
  await transfer();
  return {
    mibPerSecond: Math.round((BULK_GIB * 1024 * 1000) / (performance.now() - startMillis)),
    brokerCpuSecondsPerGib: Number(((readBrokerCpuSeconds() - startCpuSeconds) / BULK_GIB).toFixed(1)),
  };
}

async function createTopic(prefix) {
  const topic = `${prefix}-${Date.now()}`;
  const admin = kafka.admin();
  await admin.createTopics({ topics: [{ topic, numPartitions: PARTITION_COUNT }] });
  await admin.disconnect();
  return topic;
}

// Checks that each partition's offsets arrive once and in order.
async function startConsumer(topic, recordListener) {
  const consumer = kafka.consumer({ groupId: topic });
  const nextOffsets = new Array(PARTITION_COUNT).fill(0);
  await consumer.subscribe({ topic, fromBeginning: true });
  await consumer.run({
    autoCommit: false,
    eachBatch: async ({ batch }) => {
      for (const message of batch.messages) {
        assert.equal(Number(message.offset), nextOffsets[batch.partition]++);
        recordListener();
      }
    },
  });
  return consumer;
}

async function measureLatency() {
  const topic = await createTopic("latency");
  let recordListener;
  const consumer = await startConsumer(topic, () => recordListener(performance.now()));
  const [acknowledgementMillis, deliveryMillis] = [[], []];
  for (let index = 0; index < WARMUP_SAMPLE_COUNT + LATENCY_SAMPLE_COUNT; index++) {
    const delivery = new Promise((resolve) => (recordListener = resolve));
    const startMillis = performance.now();
    await producer.send({ topic, messages: [{ partition: drawPartition(), value: Buffer.alloc(100) }] });
    acknowledgementMillis.push(performance.now() - startMillis);
    deliveryMillis.push((await delivery) - startMillis);
  }
  await consumer.disconnect();
  return { acknowledgement: summarizeMillis(acknowledgementMillis), delivery: summarizeMillis(deliveryMillis) };
}

async function measureThroughput() {
  const topic = await createTopic("bulk");
  const value = require("crypto").randomBytes(RECORD_BYTES);
  const sendShare = async () => {
    for (let index = 0; index < SEND_COUNT / CONCURRENT_SEND_COUNT; index++) {
      const messages = Array.from({ length: RECORDS_PER_SEND }, () => ({ partition: drawPartition(), value }));
      await producer.send({ topic, messages });
    }
  };
  const produce = await measureTransfer(() => Promise.all(Array.from({ length: CONCURRENT_SEND_COUNT }, sendShare)));
  let remainingCount = SEND_COUNT * RECORDS_PER_SEND;
  let endListener;
  const end = new Promise((resolve) => (endListener = resolve));
  const consumer = await startConsumer(topic, () => --remainingCount === 0 && endListener());
  const fetch = await measureTransfer(() => end);
  await consumer.disconnect();
  return { produce, fetch };
}

producer
  .connect()
  .then(async () => console.log(JSON.stringify({ ...(await measureLatency()), ...(await measureThroughput()) })))
  .finally(() => producer.disconnect());
