package dev.vatline.node;

import dev.vatline.log.LogTuning;
import dev.vatline.log.Storage;
import dev.vatline.node.load.Cpu;
import dev.vatline.node.metadata.GroupLoops;
import dev.vatline.node.telemetry.Usage;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.Loop;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Everything outside itself that a node touches, real or simulated.
 *
 * @param loops connections must be accepted on the first
 * @param loopSets how many equal {@linkplain GroupLoops sets} the loops form, beside any spare one
 * @param control a loop that runs no kernel, for the control path
 * @param logTuning for a replica that is opened while each kernel has so many
 * @param seed must differ at each start
 */
public record NodeEnvironment(
        List<Loop> loops,
        int loopSets,
        Loop control,
        Dialer dialer,
        Storage storage,
        IntFunction<LogTuning> logTuning,
        long seed,
        Supplier<Usage> usage,
        Cpu cpu) {}
