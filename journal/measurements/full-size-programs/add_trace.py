#!/usr/bin/env python3
"""Adds timestamps for one transaction in 256 to the sources in the working directory. Not for a release."""
import re
from pathlib import Path

Path("quorate-protocol/src/main/java/dev/quorate/protocol/Trace.java").write_text('''package dev.quorate.protocol;
import java.nio.file.*;
public final class Trace {
  private static final java.util.Queue<long[]> QUEUE = new java.util.concurrent.ConcurrentLinkedQueue<>();
  static {
    Thread thread = new Thread(() -> {
      try (var output = Files.newBufferedWriter(Files.createDirectories(Path.of("/var/tmp/trace")).resolve(ProcessHandle.current().pid() + ".txt"))) {
        long offsetUs = System.currentTimeMillis() * 1000 - System.nanoTime() / 1000;
        while (true) {
          for (long[] mark; (mark = QUEUE.poll()) != null; ) output.write(mark[0] + " " + (char) mark[1] + " " + (mark[2] + offsetUs) + " " + mark[3] + "\\n");
          output.flush();
          Thread.sleep(500);
        }
      } catch (Exception failure) { throw new IllegalStateException(failure); }
    }, "trace");
    thread.setDaemon(true);
    thread.start();
  }
  public static boolean isSampled(long id) { return id != 0 && (id * 0x9E3779B97F4A7C15L) >>> 56 == 0; }
  public static void mark(long id, char stage, long detail) { if (isSampled(id)) QUEUE.add(new long[] {id, stage, System.nanoTime() / 1000, detail}); }
}
''')
MARK = "dev.quorate.protocol.Trace.mark"


def insert_after(file_name: str, pattern: str, text: str) -> None:
    path = next(Path().glob(f"quorate-*/src/main/**/{file_name}.java"))
    source, count = re.subn(pattern, lambda match: match[0] + text, path.read_text(), count=1, flags=re.S)
    assert count == 1, (file_name, pattern)
    path.write_text(source)


insert_after("TransactionRun", r"void callBranch\(int branchIndex\) \{", f"{MARK}(transactionId, 'A', branchIndex);")
insert_after("TransactionRun", r"void handleResult\(.*?\{", f"{MARK}(transactionId, 'Z', branchIndex);")
insert_after("SqlInstance", r"void startBranch\(.*?\{", f"{MARK}(call.transactionId(), 'B', call.branchIndex());")
insert_after("SqlInstance", r"BranchResult runBranch\(.*?\{", f"{MARK}(call.transactionId(), 'C', 0);")
insert_after("SqlInstance", r"callBound\(\(\) -> runBranch\(call\)\);", f"{MARK}(call.transactionId(), 'H', 0);")
insert_after("AcquireCall", r"this.resultConverter = resultConverter;", f"{MARK}(getTransactionId(), 'D', 0);")
insert_after("AcquireCall", r"T convertReply\(.*?\{", f"{MARK}(getTransactionId(), 'G', 0);")
insert_after("GroupSession", r"class GroupSession .*?\{", "private final List<Long> tracedIds = new java.util.ArrayList<>();")
insert_after("GroupSession", r"void addToFrame\(.*?\{", "if (call instanceof AcquireCall && dev.quorate.protocol.Trace.isSampled(call.getTransactionId())) {"
             f" {MARK}(call.getTransactionId(), 'E', 0); tracedIds.add(call.getTransactionId()); }}")
insert_after("GroupSession", r"void sendFrame\(.*?\{", f"if (!tracedIds.isEmpty()) {{ tracedIds.forEach(id -> {MARK}(id, 'F', 0)); tracedIds.clear(); }}")
insert_after("ClientSession", r"class ClientSession .*?\{", "final java.util.Map<Long, Long> tracedIds = new java.util.HashMap<>();"
             f" private void markReply(long requestId) {{ Long id = tracedIds.remove(requestId); if (id != null) {MARK}(id, 'Q', 0); }}")
insert_after("ClientSession", r"void send\(ReplyBatch replies\) \{", "if (!tracedIds.isEmpty()) { replies.getSucceededRequestIdsList().forEach(this::markReply);"
             " replies.getRepliesList().forEach(reply -> markReply(reply.getRequestId())); }")
insert_after("GroupClients", r"void handleRequests\(.*?\{", "for (var acquire : batch.getAcquiresList()) if (dev.quorate.protocol.Trace.isSampled(acquire.getTransactionId())) {"
             f" {MARK}(acquire.getTransactionId(), 'P', 0); session.tracedIds.put(acquire.getRequestId(), acquire.getTransactionId()); }}")
insert_after("PendingAcquire", r"void setLockStatus\(.*?\{", f"{MARK}(message.getTransactionId(), 'L', 0);")
insert_after("PendingAcquire", r"void markAccepted\(.*?\{", f"{MARK}(message.getTransactionId(), 'M', 0);")
