package io.seglog.protocol;

import org.jspecify.annotations.Nullable;

/** Every type of native frame. Codes are permanent; only brokers may send codes from 100 up. */
public enum MessageType {
  // Connection setup.
  HELLO(1),
  PING(2),
  HEARTBEAT(3),
  AUTHENTICATE(4),

  // Metadata and administration.
  METADATA(10),
  DESCRIBE_CLUSTER(11),
  INITIALIZE_CLUSTER(12),
  GET_CLUSTER_HEALTH(13),
  GET_BROKER_STATUS(14),
  MANAGE_BROKER(15),
  SEAL_UNCLEANLY(16),
  RECOVER_SHARD(19),
  RESUME_SHARD_CLEANUP(20),
  READ_SHARD_BACKUP(46),
  UPLOAD_SHARD_BACKUP(47),
  SPLIT_SHARD(42),
  DESCRIBE_SHARD_REPLICAS(25),
  GET_USAGE(30),
  LIST_CLUSTER_SETTINGS(31),
  CHANGE_CLUSTER_SETTINGS(32),
  READ_CLUSTER_TIME(37),
  DESCRIBE_ACCESS(80),
  CHANGE_ACCESS(81),
  RESTORE_ACCESS(82),

  // Appends and reads.
  READ_SEGMENT(40),
  FIND_OFFSET(41),
  APPEND(50),
  APPEND_REPLY(51),
  SUBSCRIPTION_COMMAND(52),
  PUSH(53),
  BROKER_INFO(54),

  // Consumer groups.
  GROUP_HEARTBEAT(70),
  COMMIT_GROUP_OFFSETS(71),
  FETCH_GROUP_OFFSETS(72),
  DESCRIBE_GROUP(73),
  LIST_GROUPS(74),
  DELETE_GROUP(75),

  // Administration of transactions.
  LIST_TRANSACTIONS(76),
  DESCRIBE_TRANSACTIONAL_ID(77),
  ABORT_TRANSACTION(78),

  // Membership: 100 to 119.
  SYNC_GOSSIP_STATE(100),
  IDENTIFY_BROKER(101),
  STORE_GOSSIP_STATE(102),
  REPORT_SLOW_LINK(103),
  MEASURE_BROKERS(104),
  PROBE_WRITE_PATH(105),
  OPEN_REVERSE_CONNECTION(106),

  // The stored access policy.
  FETCH_ACCESS(107),

  // The lag of consumer groups, and the console.
  LIST_COMMIT_OFFSETS(113),
  INSPECT_RANGE(114),

  // Raft hosting.
  SHARD_MESSAGES(120),
  CLUSTER_PLAN(121),

  // Shard recovery.
  SURVEY_SHARD(122),
  RUN_SHARD_RECOVERY(123),
  INSTALL_GENERATION(124),
  LIST_SHARD_INVENTORY(125),
  SCAN_PRODUCERS(126),

  // Shard requests.
  SHARD_REQUEST(140),
  RELAY_SHARD_REQUEST(141),
  READ_REPLICA_TOPIC(149),

  // Transactions.
  REGISTER_PARTICIPANTS(150),
  APPLY_OUTCOMES(151),
  BEGIN_TRANSACTION(152),
  LIST_PRODUCERS(153),
  ANNOUNCE_TRANSACTIONAL_ID(154),
  LIST_LOCAL_TRANSACTIONS(155),
  PING_TRANSACTION_LISTER(157),
  READ_LEASED_ID(158),
  LIST_TRANSACTION_EVIDENCE(159),

  // Replication.
  FENCE(160),
  RECOVER(161),
  RANGE_CHANGE(162),
  REPLICATE(163),
  REPLICATE_ACKNOWLEDGEMENT(164),
  SEAL_NOTICE(165),
  PROBE_LEADER(166),
  READ_TAIL(167),
  WRITE_TAIL(168),
  RESUME_LINK(169),
  READ_PRODUCER_CHECKPOINT(174),
  COMPARE_SEGMENTS(175),
  ANNOUNCE_REDIRECT(177),
  FORWARD_APPEND(178),
  // 179 was SUSPEND_HEARTBEATS. Its senders continue their heartbeats when it is refused.
  ANNOUNCE_RETRIED_SEND(183),
  PUBLISH_OFFSETS(185),

  // Gateways of Kafka clients.
  WATCH_RANGE(180),
  RANGE_NOTICES(181),
  FORWARD_GROUP_REQUEST(182),

  // Replica maintenance.
  DELETE_REPLICAS(190),
  REPAIR(191),
  SET_BROKER_STATE(192),
  SEAL_LOCAL_REPLICA(193),
  MOVE_LOAD(194),
  RELAY_CALL(197),
  REPORT_FRAGMENTS(245),
  RESERVE_CAPACITY(246),
  MOVE_FRAGMENT(247),
  SELECT_RUN_LEADERS(248),
  ASSESS_STORAGE_LOSS(203),
  INSPECT_SHARD_LOGS(207),
  FIND_MISSING_REPLICAS(208),
  SALVAGE_SEALED_SEGMENT(209),
  CHECK_LINKS(204),
  ANNOUNCE_EXCLUSION(205),

  // Usage.
  COLLECT_USAGE(250),

  // Compaction.
  COMPACT(210),
  WRITE_COMPACTED(211),

  // Requests to group coordinators.
  COORDINATOR_HEARTBEAT(220),
  COORDINATOR_COMMIT(221),
  COORDINATOR_DESCRIBE(222),
  COORDINATOR_LIST(223),
  COORDINATOR_DELETE(224),
  COORDINATOR_FETCH(225),
  COORDINATOR_CLASSIC_HEARTBEAT(226),
  COORDINATOR_CLASSIC_LEAVE(230),
  LOAD_GROUP(232),
  RELEASE_GROUP(233),
  LIST_GROUP_TOPICS(238),
  ;

  private static final int FIRST_BROKER_CODE = 100;
  private static final @Nullable MessageType[] TYPES_BY_CODE = new MessageType[256];

  static {
    for (MessageType type : values()) {
      if (TYPES_BY_CODE[type.code] != null) {
        throw new AssertionError("code=" + type.code + " is assigned twice");
      }
      TYPES_BY_CODE[type.code] = type;
    }
  }

  private final int code;

  MessageType(int code) {
    this.code = code;
  }

  public static @Nullable MessageType findByCode(int code) {
    return code >= 0 && code < TYPES_BY_CODE.length ? TYPES_BY_CODE[code] : null;
  }

  public int getCode() {
    return code;
  }

  public boolean isBrokerOnly() {
    return code >= FIRST_BROKER_CODE;
  }
}
