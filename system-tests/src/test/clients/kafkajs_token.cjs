// Produces and consumes with tokens that expire meanwhile. Reads their private JWK from stdin.
const { createPrivateKey, sign } = require("node:crypto");
const { readFileSync } = require("node:fs");
const { setTimeout: sleep } = require("node:timers/promises");
const { Kafka, logLevel } = require("kafkajs");

const TOPIC = "kafkajs";
const RECORD_COUNT = 8;
const SEND_INTERVAL_MILLIS = 1000;
const TOKEN_LIFETIME_SECONDS = 4;

const [bootstrap, authorityFile] = process.argv.slice(2);
const jwk = JSON.parse(readFileSync(0, "utf8"));
const key = createPrivateKey({ key: jwk, format: "jwk" });
let errorCount = 0;

/**
 * @param {string} issuer
 * @returns {string}
 */
function signToken(issuer) {
  const exp = Math.ceil(Date.now() / 1000) + TOKEN_LIFETIME_SECONDS;
  const content = [
    { alg: "ES256", kid: jwk.kid },
    { iss: issuer, aud: "seglog", sub: "js", exp },
  ]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  const signature = sign("sha256", Buffer.from(content), { key, dsaEncoding: "ieee-p1363" });
  return `${content}.${signature.toString("base64url")}`;
}

/**
 * @param {string} issuer
 * @returns {Kafka} A client that counts its failed logins and connections in errorCount.
 */
function createClient(issuer) {
  return new Kafka({
    brokers: bootstrap.split(","),
    ssl: { ca: readFileSync(authorityFile) },
    connectionTimeout: 10_000,
    reauthenticationThreshold: 1000,
    sasl: {
      mechanism: "oauthbearer",
      oauthBearerProvider: async () => ({ value: signToken(issuer) }),
    },
    logLevel: logLevel.ERROR,
    logCreator: () => (entry) => {
      console.error(entry.log.message);
      if (/SASL|Connection error|Closed connection/.test(JSON.stringify(entry.log))) errorCount++;
    },
  });
}

/** @returns {Promise<void>} */
async function runScenario() {
  const kafka = createClient("idp");
  const producer = kafka.producer({ retry: { retries: 0 } });
  const consumer = kafka.consumer({ groupId: TOPIC, maxWaitTimeInMs: 500 });
  /** @type {string[]} */
  const values = [];
  await producer.connect();
  await consumer.subscribe({ topic: TOPIC, fromBeginning: true });
  await consumer.run({ eachMessage: async ({ message }) => void values.push(`${message.value}`) });
  for (let index = 0; index < RECORD_COUNT; index++) {
    await producer.send({ topic: TOPIC, messages: [{ value: String(index) }] });
    await sleep(SEND_INTERVAL_MILLIS);
  }
  while (values.length < RECORD_COUNT) await sleep(SEND_INTERVAL_MILLIS);
  console.log(`consumed: ${values}\nerrors: ${errorCount}`);
  await producer
    .send({ topic: "listed", messages: [{ value: "denied" }] })
    .catch((error) => console.log(`other topic: ${(error.cause ?? error).type}`));
  await Promise.all([producer.disconnect(), consumer.disconnect()]);
  await createClient("other")
    .admin()
    .connect()
    .catch((error) => console.log(`other issuer: ${error.name}`));
}

runScenario().then(() => process.exit());
