package dev.vatline.runtime;

import dev.vatline.kernel.Settings;
import dev.vatline.kernel.turn.Programs;
import dev.vatline.runtime.fatal.Culprits;
import dev.vatline.runtime.host.KernelPrograms;
import dev.vatline.runtime.logging.TurnLog;
import dev.vatline.runtime.logging.VatLog;
import dev.vatline.runtime.program.Crowd;
import dev.vatline.runtime.program.GuardedDelivery;
import dev.vatline.runtime.program.HostSettings;
import dev.vatline.runtime.program.ProgramCache;
import dev.vatline.runtime.program.Runaways;
import dev.vatline.runtime.service.ServiceProgram;
import dev.vatline.runtime.vat.Code;
import dev.vatline.runtime.vat.OutOfMemoryRetry;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What runs vats' code in one process. Kernels on different threads can share it. */
public final class VatRuntime {
    private final Topology topology;
    private final @Nullable Code classPath;
    private final ProgramCache cache;
    private final Culprits culprits;
    private final Random secrets;
    private final VatLog log = new VatLog();
    private final Runaways runaways = new Runaways();
    private final Crowd crowd = new Crowd();
    private ServiceProgram.Posting posting = ServiceProgram.Posting.NONE;

    /** With no thread of its own. */
    public VatRuntime(Topology topology, ClassLoader classPath) {
        this(topology, classPath, Runnable::run);
    }

    /** Vats with no deployed program run the very classes of {@code classPath}, unmetered, as a test needs. */
    public VatRuntime(Topology topology, ClassLoader classPath, Executor loader) {
        this(topology, Code.of(classPath), loader);
    }

    /** For a simulated process, which accuses no turn itself and must be repeatable. */
    public VatRuntime(Topology topology, @Nullable Code classPath, Executor loader) {
        this(topology, classPath, new ProgramCache(loader, true), new Culprits(), new Random(0));
    }

    /**
     * Also gives the whole process the time zone and locale that programs see.
     *
     * @param classPath the test kit's, for vats with no deployed program. A real node has none.
     */
    public VatRuntime(
            Topology topology, @Nullable Code classPath, ProgramCache cache, Culprits culprits, Random secrets) {
        HostSettings.standardize();
        this.culprits = culprits;
        this.secrets = secrets;
        this.cache = cache;
        this.topology = topology;
        this.classPath = classPath;
    }

    /** The code above one kernel. It caches that kernel's rows, so each opening of the kernel needs a new one. */
    public Programs programs(Settings settings) {
        Programs programs = new KernelPrograms(
                topology,
                classPath,
                cache,
                Duration.ofMillis(settings.idempotencyMillis()),
                secrets::nextLong,
                new ServiceProgram(topology, settings.caps().valueBytes(), posting));
        Programs logged = crowd.around(TurnLog.around(runaways.around(programs), log));
        return programs.runningWith(culprits.around(GuardedDelivery.around(new OutOfMemoryRetry(logged)))::run);
    }

    public ProgramCache cache() {
        return cache;
    }

    /** Comes before any kernel is opened. */
    public void postWith(ServiceProgram.Posting poster) {
        posting = poster;
    }

    public Culprits culprits() {
        return culprits;
    }

    public VatLog log() {
        return log;
    }
}
