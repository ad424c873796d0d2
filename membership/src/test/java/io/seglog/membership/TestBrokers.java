package io.seglog.membership;

import io.seglog.protocol.message.BrokerInfo;
import io.seglog.protocol.message.BrokerLoad;

/** Creates broker descriptions for tests. */
public final class TestBrokers {
  public static final int PORT = 9093;

  private TestBrokers() {}

  /** Assigns broker ids to racks, and racks to data centers, in round-robin order. */
  public static BrokerInfo createInfo(int brokerId, int datacenterCount, int rackCount) {
    int rackIndex = brokerId % rackCount;
    return BrokerInfo.newBuilder()
        .setBrokerId(brokerId)
        .setHost("broker-" + brokerId)
        .setPort(PORT)
        .setKafkaPort(9092)
        .setHttpPort(9094)
        .setDatacenter("dc" + rackIndex % datacenterCount)
        .setRack("r" + rackIndex)
        .setDataLoopCount(1)
        .build();
  }

  public static BrokerLoad createLoad(long writeBytesPerSecond, int freeDiskPercent) {
    return BrokerLoad.newBuilder()
        .setWriteBytesPerSecond(writeBytesPerSecond)
        .setFreeDiskBytes((long) freeDiskPercent << 33)
        .setTotalDiskBytes(100L << 33)
        .build();
  }
}
