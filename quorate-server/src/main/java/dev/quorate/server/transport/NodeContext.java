package dev.quorate.server.transport;

import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.core.HeapLayout;
import dev.quorate.server.core.LoopLayout;
import java.util.concurrent.Executor;

/**
 * What all loops of a node share.
 *
 * @param backgroundExecutor runs anything that blocks
 */
record NodeContext(
    NodeConfig config,
    HeapLayout heap,
    LoopLayout layout,
    SocketProvider sockets,
    PeerProcesses processes,
    SchedulingDelayMeter schedulingDelay,
    LoadLevelMeter loadLevel,
    Executor backgroundExecutor) {}
