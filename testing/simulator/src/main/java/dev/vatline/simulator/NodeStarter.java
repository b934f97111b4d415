package dev.vatline.simulator;

import dev.vatline.kernel.turn.Programs;
import dev.vatline.node.Node;
import dev.vatline.node.NodeEnvironment;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.GroupLoops;
import dev.vatline.node.replica.KernelOpener;
import dev.vatline.node.telemetry.Usage;
import dev.vatline.node.warm.Warmer;
import dev.vatline.platform.Loop;
import dev.vatline.runtime.Topology;
import dev.vatline.runtime.VatRuntime;
import dev.vatline.runtime.fatal.Culprits;
import dev.vatline.runtime.logging.LogLine;
import dev.vatline.runtime.logging.VatLog;
import dev.vatline.runtime.program.ProgramCache;
import dev.vatline.runtime.vat.Code;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.machine.SimulatedProcess;
import dev.vatline.simulator.network.Host;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;

/** Puts the production node together from simulated parts. */
final class NodeStarter {
    private final Plan plan;
    private final ClusterMetadata founding;
    private final Engine engine;
    private final Calendar calendar;

    private final Map<String, Long> clusterIds = new HashMap<>();

    /** Of every process that has run. */
    private final List<VatLog> logs = new ArrayList<>();

    NodeStarter(Plan plan, ClusterMetadata founding, Engine engine, Calendar calendar) {
        this.plan = plan;
        this.founding = founding;
        this.engine = engine;
        this.calendar = calendar;
    }

    List<LogLine> logs() {
        return logs.stream()
                .flatMap(log -> log.lines().stream())
                .sorted(Comparator.comparingLong(LogLine::timeMillis))
                .toList();
    }

    void configureClusterId(Host host, long id) {
        clusterIds.put(host.name(), id);
    }

    SimulatedDisk newDisk() {
        SimulatedDisk disk = new SimulatedDisk(engine.newRandom());
        disk.setSyncNanos(plan.fastestSync.toNanos(), plan.slowestSync.toNanos());
        return disk;
    }

    SimulatedProcess newProcess(SimulatedDisk disk) {
        return calendar.newProcess().using(disk);
    }

    /** Runs a task after a supervisor's pause. */
    void later(Runnable task) {
        engine.timeline().after(1_000_000_000, task);
    }

    /** Fills a founder's new disk, if the cluster is founded from a backup. */
    void restore(Host host, SimulatedDisk disk) {
        if (plan.backup != null && founding.map().named(host.name()) != null) {
            plan.backup.fill(
                    disk.storage(), founding, host.name(), engine.newRandom().nextLong(), _ -> {});
        }
    }

    Node start(Host host, SimulatedProcess process, SimulatedDisk disk) {
        process.on(host.processor());
        List<Loop> loops = Stream.generate(process::newLoop)
                .limit(GroupLoops.count(plan.loopSets, plan.kernelsPerNode))
                .toList();
        NodeEnvironment machine = new NodeEnvironment(
                loops,
                plan.loopSets,
                process.newLoop(),
                host,
                disk.storage(),
                _ -> plan.logTuning.apply(host.name()),
                engine.newRandom().nextLong(),
                () -> Usage.NONE,
                host.processor());
        Node node = Node.start(
                host.nodeName(),
                founding.withFingerprint(clusterIds.getOrDefault(host.name(), founding.fingerprint())),
                plan.tuning.withWideningMap(plan.widensMap),
                machine,
                topology -> opener(host, topology, loops.getFirst(), machine.seed()),
                bug -> {
                    if (!(bug instanceof InjectedError)) {
                        engine.abort("a kernel on " + host + " threw", bug);
                    }
                });
        node.setDevelopment(plan.isDevelopment);
        host.shakeHandsOn(process.newLoop());
        host.listen(Host.addressOf(host.name()), loops.getFirst(), node);
        return node;
    }

    private KernelOpener opener(Host host, Topology topology, Loop loop, long seed) {
        VatRuntime runtime = new VatRuntime(
                topology,
                plan.programs == null ? null : Code.of(plan.programs),
                new ProgramCache(load -> loop.schedule(plan.loadTime.toNanos(), load), true),
                new Culprits(),
                new Random(seed));
        logs.add(runtime.log());
        return new KernelOpener(
                runtime.log(), runtime.culprits(), new Warmer(runtime.cache(), () -> {}), (id, rows, settings) -> {
                    engine.trace().note(host + " leads kernel " + id);
                    Programs programs = calendar.watch(runtime.programs(settings));
                    Programs timed = programs.runningWith(delivery -> {
                        host.processor()
                                .compute(host.processor().costs().turnNanos()
                                        + plan.turnTimes.apply(delivery).toNanos());
                        return programs.run(delivery);
                    });
                    return plan.opener.open(id, rows, timed, settings);
                });
    }
}
