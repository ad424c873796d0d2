"""The columns that record.py writes and report.py reads."""

COUNTER_NAMES = [
    "appended_records",
    "replication_opened_segments",
    "replication_recoveries",
    "replication_planned_rolls",
    "replication_held_links",
    "replication_failed_links",
    "repair_replacements",
    "shard_commands",
    "shard_reads",
    "raft_elections_won",
    "gossip_refutations",
    "degradations",
]
GAUGE_NAMES = ["ready", "shard_leaders"]
HISTOGRAM_NAMES = ["append", "storage_commit"]
HISTOGRAM_BOUNDS_MILLIS = [0.5, 1, 2, 4, 8, 16, 32, 64, 128, 256, 1024, 4096, float("inf")]
COLUMNS = [
    "epoch_millis",
    "cores",
    "probe_micros",
    # The whole host.
    "busy",
    "idle",
    "steal",
    "disk_busy",
    "disk_writes",
    "disk_written_kib",
    "sent_packets",
    "resent_packets",
    # The CPU time of the brokers or the generators, and of some of their threads.
    "process",
    "loop_user",
    "loop_system",
    "disk",
    "compiler",
    "collector",
    # The event loops: their number, their wait for a core, and the most that one ran or waited for a core.
    "loops",
    "loop_queued",
    "busiest_loop",
    *COUNTER_NAMES,
    *GAUGE_NAMES,
    *(f"{name}_{bound:g}" for name in HISTOGRAM_NAMES for bound in HISTOGRAM_BOUNDS_MILLIS),
]
