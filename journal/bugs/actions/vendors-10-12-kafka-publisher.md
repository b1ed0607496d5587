# The Kafka publisher needs a resolvable host, and accepts what Kafka refuses or reorders

**Found by** a model, testing the real system. A service did not start while the broker's name had no address. An event of 1 MiB committed, never arrived, and blocked its key. The round-robin partitioner reordered a key.

**Cause.** The producer resolves the names in its constructor. The outbox's limits ignored the broker's default of 1,048,588 bytes for a batch, and its rules for topics. Only `partitioner.ignore.keys` was checked.

**Fix.** Each send repeats a creation that has failed for a missing address. `EventPublisher.checkEvent` refuses an event before it is stored. The constructor tries the partitioner on 64 records of one key; refusing every custom class would move the keys of correct ones to other partitions. A partitioner that throws in this trial is accepted with a warning.

**Test.** `KafkaPublisherTest`, `OutboxTest.eventThatKafkaNeverAcceptsIsRefused`.

**Cost.** The largest key and payload for Kafka are 1,048,332 bytes, unless `max.request.size` is set.
