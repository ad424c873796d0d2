package io.seglog.simulation.scale;

/** The size of a simulation. Its failures have the proportions of the design point. */
record ScaleProfile(int brokerCount, int shardCount, int topicCount, int stampedeClientCount) {
  static final int DATACENTER_COUNT = 3;
  static final int MIN_BROKER_COUNT = 24;
  private static final int BROKERS_PER_RACK = 40;

  /** Scales the 512 shards, 400,000 topics and 10,000 clients of 4,000 brokers. */
  static ScaleProfile ofBrokerCount(int brokerCount) {
    return new ScaleProfile(
        brokerCount, brokerCount * 16 / 125, brokerCount * 100, brokerCount * 5 / 2);
  }

  /** A topic has 12.5 ranges on average. */
  static int getRangeCount(int topicIndex) {
    return 12 + topicIndex % 2;
  }

  int getRacksPerDatacenter() {
    return Math.max(2, brokerCount / DATACENTER_COUNT / BROKERS_PER_RACK);
  }

  int getNewTopicCount() {
    return topicCount / 20;
  }

  int getNewBrokerCount() {
    return brokerCount / 20;
  }
}
