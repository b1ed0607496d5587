# The relay's progress beside blocked and failing events

Status: current.

## Problem

A failing or blocked event must delay only its key. [It delayed all keys](../../bugs/actions/limits-01-02-relay-progress.md), through five things that they shared.

| Shared | Now |
|---|---|
| The limits of 2,048 pending events and 16 MiB | While they are reached, or a task waits for a worker, a task that has run for 1 s loses the events whose calls have not begun. Its running call no longer counts, up to 64 MiB |
| The workers and the throttle for outages | First attempts and retries each have their own |
| The pass over the table | Recent scans take turns with the full one |
| A publisher's batch | Each event has its own result |
| The 5 s for which Kafka blocks on a missing topic | After the first timeout, one retry at a time blocks, and the topic's other events fail at once |

## Finding new events behind a backlog

An event becomes visible and due at any time after it has got its sequence number, so a cursor cannot skip anything for good. These options were reasoned about; only the last was built.

| Option | Verdict |
|---|---|
| Filter in SQL by `failure_count = 0` | The events behind a failing one of their key have no failure, and may be millions |
| An index of due events | It needs a schema change, and a write for each event behind a failure |
| Scans that begin at the sequence number of some seconds ago | After a burst, the shortest window still has 200 pages |
| Scans of the last 512, 4,096, 32,768 and more sequence numbers | Chosen. It needs no state, and an event's delay depends on how many were stored after it |

The recent scans run only while the full scan has more than one page, or retries delay it. After a page without a due event, each pauses for eight times that page's duration, so it uses at most a ninth of one connection.
They leave events with more than two failures to the full scan. Order is unaffected, because every page still looks up the first event of each key in its own snapshot.

Slow tasks are preempted only under pressure. Otherwise a slow key with a backlog would wait for a pass after every second.

## Rate

A healthy backlog of 60,000 events of 100 bytes went to a listener that only counts. PostgreSQL was on loopback, on 8 cores shared at a load average of 80 to 170. The versions alternated.

| Events per second | Before | After |
|---|---|---|
| One key, all recent scans always run | 12,211; 10,334; 11,117 | 9,922; 10,621; 11,297 |
| 2,000 keys, all recent scans always run | 15,783; 16,034; 18,029 | 10,945; 13,435; 13,022 |
| 2,000 keys, only the smallest window while the full scan delivers (chosen) | 16,496; 16,425; 16,787 | 17,541; 15,348; 15,684 |

I had expected the pauses to make the larger windows negligible. They cost a quarter of the rate, because they read events whose predecessors the full scan had not reached.
With one failing event and 999,999 behind it, the longest delay of 60 other events was 0.9 s, instead of 43 s.

## Limits

- A first attempt that fails slowly occupies a worker for first attempts, because nothing identifies it beforehand.
- The third and later retries of any event take turns with all other retries.
