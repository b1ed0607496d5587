# Failing first attempts and a missing topic delayed other events

**Found by** a model, as known issues. Both are reduced, and neither is gone.

## Slow failures of a listener

**Cause.** The workers took tasks in their order, so a new event waited for the whole backlog.

**Fix.** After every second failed task, the newest one is next. A listener without failures keeps its order, and the oldest tasks keep half of the starts.
A further thread for each slow failure was rejected without a trial: it would put up to 200 calls on a failing service, and on the application's pool.

**Test.** `OutboxTest.newEventPassesQueuedFirstAttemptsThatFail`.

**What remains.** Nothing identifies a failing first attempt beforehand. If such attempts keep arriving faster than eight threads end them, any order leaves healthy ones waiting in the same proportion. Beyond 2,048 pending events, a new one also waits for its selection.

## A missing Kafka topic

**Cause.** `KafkaProducer.send` blocks for `max.block.ms` until it has the topic's metadata, inside a batch with other topics.

**Fix.** A first attempt for a new topic waits 0.5 s for a lookup on another thread. It then fails, and a retry does the long wait.

**Test.** `KafkaPublisherTest.firstAttemptDoesNotBlockForAMissingTopicBesideAnExistingOne`, with a real broker.

**Cost.** If an existing or automatically created topic takes longer, its first events are retried after 0.2 s, with a warning.

**What remains.** The limit does not apply before the producer has had any topic, because a cold connection would otherwise cause that warning at each start. A topic that is deleted after its use also blocks once.
