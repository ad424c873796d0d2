package io.seglog.kafka.produce;

/** What a range's leader needs to recognize a copy that has another sequence than its original. */
sealed interface DuplicateCheck permits SequenceReuse, SequenceTracker.CompletedOffsets {}
