"""Exhaustive check of the rules in docs/internals/rules/transactions.md.

There is one model per Kafka transaction version. Each assumes one outcome per
number, and has one producer, 2 ranges, 2 client transactions, a timeout,
reconnects and seals. A sent message may arrive at any later time, repeatedly,
or never.

Not covered: a commit with an unanswered batch, a client that repeats a batch on
its connection without a response, the register, group offsets, expiry, compaction, the lookup of
aborts in sealed segments, and the seal protocol itself.

Each mutation drops one rule and must yield a counterexample, which is printed
as a test scenario.
"""
import sys
from collections.abc import Iterator
from typing import NamedTuple

from state_search import Model, check_models, set_item

COMMIT, ABORT, FENCE = "COMMIT", "ABORT", "FENCE"
NO_OUTCOME = ""
NO_NUMBER = -1
TRANSACTION_COUNT = 2
# How many ranges each client transaction writes, by version. Version 1 has many more interleavings.
RANGE_COUNTS = {1: (2, 1), 2: (2, 2)}
MAX_NUMBER = 2
VERSION_2_MUTATIONS = (
    "next_batch_joins_open_transaction",
    "next_batch_implies_commit",
    "late_batch_joins_open_transaction",
    "late_outcome_ends_open_transaction",
    "leader_aborts_on_local_timeout",
    "seal_drops_open_transaction",
    "seal_keeps_uncommitted_marker",
)
VERSION_1_MUTATIONS = (
    "end_applies_to_current_number",
    "add_applies_to_current_number",
    "add_is_answered_before_number_is_stored",
    "timeout_keeps_epoch",
    "replaced_leader_answers_add",
    "add_replaces_register_read",
    "read_discards_concurrent_add",
    "batch_after_abort_needs_no_repetition",
)
DATA, MARKER, ADD, END = "DATA", "MARKER", "ADD", "END"


class Record(NamedTuple):
    kind: str
    number: int
    transaction: int = NO_NUMBER  # The client's view, which only deduplication and the checks use.
    outcome: str = NO_OUTCOME


class BegunNumber(NamedTuple):
    """The leader's entry for a version 1 producer, which only its memory holds."""
    epoch: int
    number: int = NO_NUMBER
    running_read: int | None = None  # The number that the read will return.


class Range(NamedTuple):
    log: tuple[Record, ...] = ()
    commit_offset: int = 0
    open_number: int = NO_NUMBER
    min_number: int = 0
    begun: BegunNumber | None = None


class Message(NamedTuple):
    kind: str
    # NO_NUMBER if the connection that carries it has no number. A version 1 batch has the lowest
    # number that its repetition has proved.
    number: int
    range_index: int = NO_NUMBER
    epoch: int = 0
    transaction: int = NO_NUMBER
    outcome: str = NO_OUTCOME


class ParticipantState(NamedTuple):
    outcomes: tuple[str, ...] = ()  # Indexed by number.
    begun_number: int = 0
    added_ranges: frozenset[int] = frozenset()  # Those of the begun number.
    ranges: tuple[Range, ...] = (Range(), Range())
    messages: frozenset[Message] = frozenset()
    epoch: int = 0
    connection_number: int = 0
    transaction: int = 0
    sent_count: int = 0
    is_add_answered: bool = False  # By the leader of the next range, for the connection's number.
    requests: tuple[str, ...] = ()  # The outcome that the client requested, per transaction.
    results: tuple[str, ...] = ()  # The outcome that it was told.


def apply_record(r: Range, record: Record) -> Range:
    r = r._replace(log=r.log + (record,))
    if record.kind == MARKER:
        return r._replace(open_number=NO_NUMBER, min_number=record.number + 1)
    return r._replace(open_number=record.number) if r.open_number == NO_NUMBER else r


def set_range(s: ParticipantState, range_index: int, r: Range) -> ParticipantState:
    return s._replace(ranges=set_item(s.ranges, range_index, r))


def append_record(s: ParticipantState, range_index: int, record: Record) -> ParticipantState:
    return set_range(s, range_index, apply_record(s.ranges[range_index], record))


def has_batch(records: tuple[Record, ...], transaction: int) -> bool:
    return any(record.kind == DATA and record.transaction == transaction for record in records)


def count_acknowledged_batches(s: ParticipantState) -> int:
    return sum(has_batch(r.log[:r.commit_offset], s.transaction) for r in s.ranges)


def is_fenced(s: ParticipantState, epoch: int) -> bool:
    return FENCE in s.outcomes[epoch:]


def generate_client_steps(
        s: ParticipantState, version: int, mutation: str) -> Iterator[tuple[str, ParticipantState]]:
    if s.transaction == TRANSACTION_COUNT:
        return
    name, number = f"client transaction {s.transaction}", s.connection_number
    range_count = RANGE_COUNTS[version][s.transaction]
    is_ending = len(s.requests) > s.transaction
    if number == NO_NUMBER and (is_ending or not is_fenced(s, s.epoch)):
        # The broker has read the acceptors and refused the request, and the client repeats it.
        stored_number = max(s.epoch, s.begun_number) if is_ending else len(s.outcomes)
        yield f"the connection gets number {stored_number}", s._replace(connection_number=stored_number)
    if version == 1 and number != NO_NUMBER:
        yield "the client reconnects", s._replace(connection_number=NO_NUMBER, is_add_answered=False)
    if not is_ending:
        if s.sent_count < range_count:
            is_stored = ((number == s.begun_number and s.sent_count in s.added_ranges)
                         or mutation == "add_is_answered_before_number_is_stored")
            if version == 2 or (is_stored and s.is_add_answered):
                batch = Message(DATA, number if version == 2 else NO_NUMBER, s.sent_count, s.epoch, s.transaction)
                yield f"{name} sends a batch to range {s.sent_count}", s._replace(
                    messages=s.messages | {batch}, sent_count=s.sent_count + 1, is_add_answered=False)
            else:
                yield f"{name} adds range {s.sent_count}", s._replace(
                    messages=s.messages | {Message(ADD, number, s.sent_count, s.epoch)})
        acknowledged_count = count_acknowledged_batches(s)
        if acknowledged_count == range_count:
            yield f"{name} commits", s._replace(requests=s.requests + (COMMIT,))
        if s.sent_count > 0:
            # As librdkafka does, the client keeps its epoch although it may give up a batch.
            yield f"{name} aborts", s._replace(requests=s.requests + (ABORT,), is_add_answered=False)
        return
    end = Message(END, number, epoch=s.epoch, outcome=s.requests[-1])
    yield f"{name} sends EndTxn", s._replace(messages=s.messages | {end})
    if end in s.messages and 0 <= number < len(s.outcomes) and number < MAX_NUMBER:
        outcome = s.outcomes[number]
        result = COMMIT if outcome == COMMIT else ABORT
        yield f"{name} is told {result}", s._replace(
            epoch=number + 1 if version == 2 or outcome == FENCE else s.epoch, connection_number=number + 1,
            transaction=s.transaction + 1, sent_count=0, results=s.results + (result,))


def generate_coordinator_steps(s: ParticipantState, mutation: str) -> Iterator[tuple[str, ParticipantState]]:
    current_number = len(s.outcomes)
    if current_number > MAX_NUMBER:
        return
    for message in sorted(s.messages):
        is_unnumbered = message.number == NO_NUMBER and not is_fenced(s, message.epoch)
        if message.kind == END and (
                message.number == current_number or (is_unnumbered and mutation == "end_applies_to_current_number")):
            yield f"an EndTxn decides {message.outcome} for number {current_number}", s._replace(
                outcomes=s.outcomes + (message.outcome,))
        if message.kind == ADD and message.number == current_number and not is_fenced(s, message.epoch):
            earlier_ranges = s.added_ranges if s.begun_number == current_number else frozenset()
            yield f"the acceptors add range {message.range_index} to number {current_number}", s._replace(
                begun_number=current_number, added_ranges=earlier_ranges | {message.range_index})
        if message.kind == ADD and is_unnumbered and mutation == "add_applies_to_current_number":
            yield f"an AddPartitionsToTxn gets number {current_number}", s._replace(
                messages=s.messages | {message._replace(number=current_number)})
    # Pending offsets can also let a begun transaction time out.
    is_begun = s.added_ranges and s.begun_number == current_number
    if is_begun or any(r.open_number == current_number for r in s.ranges):
        outcome = ABORT if mutation == "timeout_keeps_epoch" else FENCE
        yield f"number {current_number} times out", s._replace(outcomes=s.outcomes + (outcome,))


def generate_add_steps(s: ParticipantState, mutation: str) -> Iterator[tuple[str, ParticipantState]]:
    for message in sorted(s.messages):
        if message.kind != ADD or message.number == NO_NUMBER:
            continue
        index, number = message.range_index, message.number
        r = s.ranges[index]
        is_awaited = (message == Message(ADD, s.connection_number, s.sent_count, s.epoch)
                      and len(s.requests) == s.transaction)
        answered = s._replace(is_add_answered=s.is_add_answered or is_awaited)
        begun = r.begun
        if begun and begun.epoch == message.epoch:
            is_reading = begun.running_read is not None
            if number > (begun.running_read if is_reading else begun.number) and not (
                    is_reading and mutation == "read_discards_concurrent_add"):
                begun = None
        elif mutation == "add_replaces_register_read":
            begun = BegunNumber(message.epoch, number)
        yield f"range {index} gets number {number}", set_range(answered, index, r._replace(begun=begun))
        if mutation == "replaced_leader_answers_add":
            yield f"an earlier leader of range {index} gets number {number}", answered


def generate_read_steps(s: ParticipantState, mutation: str) -> Iterator[tuple[str, ParticipantState]]:
    """A read that refuses its batch changes no state, so only the others are steps."""
    for index, r in enumerate(s.ranges):
        if r.begun and r.begun.running_read is not None:
            begun = BegunNumber(r.begun.epoch, r.begun.running_read)
            yield f"range {index} completes its read", set_range(s, index, r._replace(begun=begun))
        is_added = s.begun_number == len(s.outcomes) and index in s.added_ranges
        for epoch in sorted({m.epoch for m in s.messages if m.kind == DATA and m.range_index == index}):
            if is_added and not is_fenced(s, epoch) and not (r.begun and r.begun.epoch == epoch):
                yield f"range {index} reads number {s.begun_number}", set_range(
                    s, index, r._replace(begun=BegunNumber(epoch, running_read=s.begun_number)))


def generate_append_steps(
        s: ParticipantState, version: int, mutation: str) -> Iterator[tuple[str, ParticipantState]]:
    for message in sorted(s.messages):
        if message.kind != DATA:
            continue
        index, number = message.range_index, message.number
        r = s.ranges[index]
        if has_batch(r.log, message.transaction):
            continue
        if version == 1:
            if not r.begun or r.begun.epoch != message.epoch or r.begun.running_read is not None:
                continue
            number = r.begun.number
            abort_end = max((n + 1 for n, outcome in enumerate(s.outcomes[:number]) if outcome != COMMIT), default=0)
            if max(message.epoch, message.number) < abort_end and mutation != "batch_after_abort_needs_no_repetition":
                if message.transaction == s.transaction == len(s.requests):
                    yield f"the client repeats its batch for range {index}", s._replace(
                        messages=s.messages | {message._replace(number=abort_end)})
                continue
        label = f"range {index} appends the batch of transaction {message.transaction}"
        batch = Record(DATA, number, message.transaction)
        is_open = r.open_number != NO_NUMBER
        if ((not is_open and number >= r.min_number) or number == r.open_number
                or (is_open and number > r.open_number and mutation == "next_batch_joins_open_transaction")
                or (is_open and number < r.open_number and mutation == "late_batch_joins_open_transaction")):
            yield label, append_record(s, index, batch)
        elif is_open and number > r.open_number and mutation == "next_batch_implies_commit":
            committed = append_record(s, index, Record(MARKER, r.open_number, outcome=COMMIT))
            yield label + " after a COMMIT marker", append_record(committed, index, batch)


def generate_leader_steps(s: ParticipantState, mutation: str) -> Iterator[tuple[str, ParticipantState]]:
    for index, r in enumerate(s.ranges):
        if r.open_number != NO_NUMBER:
            first_number = 0 if mutation == "late_outcome_ends_open_transaction" else r.open_number
            outcomes = set(s.outcomes[first_number:r.open_number + 1])
            if mutation == "leader_aborts_on_local_timeout":
                outcomes.add(ABORT)
            for outcome in sorted(outcomes):
                marker = Record(MARKER, r.open_number, outcome=COMMIT if outcome == COMMIT else ABORT)
                yield f"range {index} appends {marker.outcome} {marker.number}", append_record(s, index, marker)
        if r.commit_offset < len(r.log):
            yield f"range {index} commits a batch", set_range(s, index, r._replace(commit_offset=r.commit_offset + 1))
        # A recovery that includes uncommitted batches equals their commit, followed by this seal.
        sealed = Range(commit_offset=r.commit_offset)
        for record in r.log[:r.commit_offset]:
            sealed = apply_record(sealed, record)
        if mutation == "seal_drops_open_transaction":
            sealed = sealed._replace(open_number=NO_NUMBER)
        if mutation == "seal_keeps_uncommitted_marker":
            sealed = r._replace(log=sealed.log)
        yield f"range {index} is sealed at {r.commit_offset}", set_range(s, index, sealed)


def generate_participant_steps(
        s: ParticipantState, version: int, mutation: str) -> Iterator[tuple[str, ParticipantState]]:
    yield from generate_client_steps(s, version, mutation)
    yield from generate_coordinator_steps(s, mutation)
    if version == 1:
        yield from generate_add_steps(s, mutation)
        yield from generate_read_steps(s, mutation)
    yield from generate_append_steps(s, version, mutation)
    yield from generate_leader_steps(s, mutation)


def find_participant_violation(s: ParticipantState) -> str | None:
    outcomes_by_transaction = [{result} for result in s.results] + [set()] * (TRANSACTION_COUNT - len(s.results))
    for index, r in enumerate(s.ranges):
        for offset, record in enumerate(r.log):
            if record.kind != DATA:
                continue
            # As in Kafka's consumers, the producer's next marker decides whether a batch is delivered.
            marker = next((later for later in r.log[offset:] if later.kind == MARKER), None)
            if marker is None and r.open_number == NO_NUMBER:
                return f"range {index} does not track the open transaction {record.transaction}"
            if marker is None:
                continue
            if marker.outcome == COMMIT and s.requests[record.transaction:record.transaction + 1] != (COMMIT,):
                return f"range {index} delivers transaction {record.transaction}, whose commit was not requested"
            outcomes_by_transaction[record.transaction] = outcomes_by_transaction[record.transaction] | {marker.outcome}
    for transaction, outcomes in enumerate(outcomes_by_transaction):
        if len(outcomes) > 1:
            return f"the ranges and the client disagree on the outcome of transaction {transaction}"
    return None


MODELS = (
    Model("version2", ParticipantState(), lambda s, mutation: generate_participant_steps(s, 2, mutation),
          find_participant_violation, VERSION_2_MUTATIONS),
    Model("version1", ParticipantState(), lambda s, mutation: generate_participant_steps(s, 1, mutation),
          find_participant_violation, VERSION_1_MUTATIONS),
)


if __name__ == "__main__":
    sys.exit(check_models(*MODELS))
