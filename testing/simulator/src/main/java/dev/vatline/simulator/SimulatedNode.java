package dev.vatline.simulator;

import dev.vatline.log.ReplicaStatus.Role;
import dev.vatline.node.Node;
import dev.vatline.node.admin.ReplicaReport;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.simulator.machine.SimulatedDisk;
import dev.vatline.simulator.machine.SimulatedProcess;
import dev.vatline.simulator.network.Host;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One machine of the cluster, and what can be done to it. A node that goes down stays down until it is restarted. */
public final class SimulatedNode {
    private final Host host;
    private final NodeStarter starter;
    private final Trace trace;
    private final SimulatedDisk disk;
    private SimulatedProcess process;
    private @Nullable Node node;
    private long clockErrorMillis;
    private @Nullable SimulatedProcess suspended;
    private @Nullable ClusterMap lastMap;

    SimulatedNode(Host host, NodeStarter starter, Trace trace) {
        this.host = host;
        this.starter = starter;
        this.trace = trace;
        disk = starter.newDisk();
        process = starter.newProcess(disk);
        process.run(() -> starter.restore(host, disk));
        boot();
    }

    public String name() {
        return host.name();
    }

    public Host host() {
        return host;
    }

    public SimulatedDisk disk() {
        return disk;
    }

    /** A paused node is up. */
    public boolean isUp() {
        return !process.isDead();
    }

    /** Kills the process. What it wrote stays, synced or not, and its peers see its connections close. */
    public void crash() {
        exit("crashes");
    }

    /** Begins a clean stop, which hands over what it leads. It is down once that has ended. */
    public void stop() {
        if (node != null) {
            note("is told to stop");
            Node stopping = node;
            process.newLoop().execute(() -> stopping.stop(() -> exit("has stopped")));
        }
    }

    /** Takes only the first step of that, as a node does while it waits for its posts. It must be up. */
    public void handOver() {
        Objects.requireNonNull(node, "the node is down").handOver(() -> {});
    }

    /** Unsynced writes are lost or torn, and its peers hear nothing. */
    public void losePower() {
        note("loses power");
        kill();
        host.powerOff();
        disk.losePower();
    }

    /** {@linkplain #crash Crashes} just before its {@code count}th write or sync from now, and then runs a task. */
    public void crashAtWrite(long count, Runnable then) {
        disk.crashAtWrite(count, () -> {
            crash();
            then.run();
        });
    }

    /** {@linkplain #losePower Loses power} just before its {@code count}th write or sync, and then runs a task. */
    public void losePowerAtWrite(long count, Runnable then) {
        disk.crashAtWrite(count, () -> {
            losePower();
            then.run();
        });
    }

    /** When its latest process started, by {@link World#nowNanos}. */
    public long startedNanos() {
        return process.startedNanos();
    }

    /** Starts a new process on the same disk, unless one is running. */
    public void restart() {
        if (!isUp()) {
            note("restarts");
            host.powerOn();
            process = starter.newProcess(disk);
            process.jumpWall(clockErrorMillis);
            boot();
        }
    }

    /** Stops the process where it is, as a long collection would. Its clocks go on. */
    public void pause() {
        note("is paused");
        process.pause();
    }

    public void resume() {
        if (process.isPaused() && process != suspended) {
            note("resumes");
        }
        process.resume();
    }

    /** Returns what wakes it after a sleep of a given length. Nothing else does, but it can be killed meanwhile. */
    Consumer<Duration> suspend() {
        SimulatedProcess sleeper = process;
        pause();
        suspended = sleeper;
        return sleep -> {
            suspended = null;
            if (!sleeper.isDead()) {
                sleeper.skip(-sleep.toMillis());
                clockErrorMillis -= sleep.toMillis();
                resume();
            }
        };
    }

    void stepClock(Duration step) {
        setClockError(step.plusMillis(clockErrorMillis));
    }

    /** Makes its wall clock jump to being this far ahead, or behind if negative. */
    public void setClockError(Duration error) {
        if (error.toMillis() != clockErrorMillis) {
            note("has a clock that is off by " + error.toMillis() + " ms");
            process.jumpWall(error.toMillis() - clockErrorMillis);
            clockErrorMillis = error.toMillis();
        }
    }

    /** Loses power and everything on its disk. */
    public void destroy() {
        losePower();
        note("loses its disk");
        disk.erase();
    }

    public SimulatedDisk.Image saveDisk() {
        note("has its disk copied");
        return disk.copy();
    }

    /** Loses power, and gets an earlier copy of its disk. */
    public void restoreDisk(SimulatedDisk.Image image) {
        losePower();
        note("gets an old disk");
        disk.restore(image);
    }

    /** Loses power, and has one of its files damaged. */
    public void corruptDisk() {
        losePower();
        note("has its disk damaged");
        disk.corrupt();
    }

    public void fillDisk(boolean isFull) {
        note(isFull ? "has a full disk" : "has room on its disk");
        disk.setFull(isFull);
    }

    /** Fills its disk but for this much, until {@code fillDisk(false)}. */
    public void leaveRoom(long bytes) {
        note("has " + bytes + " bytes of room on its disk");
        disk.leaveRoom(bytes);
    }

    public void failUnlinks(boolean isFailing) {
        note(isFailing ? "fails to delete files" : "can delete files again");
        disk.failUnlinks(isFailing);
    }

    /** Crashes, and reads the last frame that it logged wrongly until it is healed. */
    void misreadLastWrite() {
        crash();
        note("misreads its last write");
        disk.misreadLastWrite();
    }

    public void failSyncs(boolean isFailing) {
        note(isFailing ? "fails its syncs" : "can sync again");
        disk.failSyncs(isFailing);
    }

    /** Has it pause and run by turns, each for this long, until {@link #resume}. */
    public void stutter(Duration spell) {
        note("stutters, in spells of " + spell.toMillis() + " ms");
        process.stutter(spell.toNanos());
    }

    /** Makes each of its syncs take this much longer. */
    public void delaySyncs(Duration delay) {
        note("has its syncs delayed by " + delay.toMillis() + " ms");
        disk.delaySyncs(delay.toNanos());
    }

    /** What it would tell an operator of its replicas. Empty while it is down. */
    public List<ReplicaReport> replicas() {
        return node == null ? List.of() : node.replicas();
    }

    /** The newest metadata that it has. It must be up. */
    public ClusterMetadata metadata() {
        return Objects.requireNonNull(node, "the node is down").metadata();
    }

    /** What its {@code /readyz} says. It must be up. */
    public CompletableFuture<Boolean> isReady() {
        Node running = Objects.requireNonNull(node, "the node is down");
        var answer = new CompletableFuture<Boolean>();
        running.report(report -> answer.complete(running.isReady(report)));
        return answer;
    }

    /** The number by which the other nodes know its process. It must be up. */
    public long incarnation() {
        return Objects.requireNonNull(node, "the node is down").incarnation();
    }

    /** Whether it is up, and each of its replicas can be relied on for all that it ever acknowledged. */
    public boolean hasCaughtUp() {
        return !replicas().isEmpty() && troubles().findAny().isEmpty() && !disk.hidesDamage();
    }

    @Override
    public String toString() {
        return name();
    }

    /** Puts {@code cluster.id} into its configuration, which it reads at its next start. */
    public void configureClusterId(long id) {
        starter.configureClusterId(host, id);
    }

    /** Fills its empty disk again from the backup that its world was restored from. */
    public void restoreBackup() {
        starter.restore(host, disk);
    }

    void permitFounding() {
        Objects.requireNonNull(node, "the node is down").permitFounding();
    }

    void heal() {
        disk.cancelCrash();
        disk.setFull(false);
        disk.failSyncs(false);
        disk.delaySyncs(0);
        disk.failUnlinks(false);
        disk.readRightly();
        setClockError(Duration.ZERO);
        resume();
        restart();
    }

    /** The kernels that it runs now, for reading only. */
    public List<KernelDriver> drivers() {
        return node == null ? List.of() : node.drivers();
    }

    Stream<String> troubles() {
        if (!isUp()) {
            return Stream.of(name() + " is down");
        }
        return replicas().stream()
                .filter(each ->
                        !each.problem().isEmpty() || (each.role() != Role.FOLLOWER && each.role() != Role.LEADER))
                .map(each -> "%s, %s: %s %s"
                        .formatted(name(), ClusterMetadata.show(each.group()), each.role(), each.problem()));
    }

    int term(int kernel) {
        return replicas().stream()
                .filter(replica -> replica.group() == kernel)
                .mapToInt(ReplicaReport::term)
                .sum();
    }

    /** How many batches its kernels have appended. */
    long commits() {
        return replicas().stream()
                .filter(replica -> replica.group() != ClusterMetadata.KEEPERS)
                .mapToLong(ReplicaReport::commits)
                .sum();
    }

    /** The newest map that it has ever had. */
    Optional<ClusterMap> newestMap() {
        if (node != null && (lastMap == null || node.metadata().version() > lastMap.version())) {
            lastMap = node.metadata().map();
        }
        return Optional.ofNullable(lastMap);
    }

    private void boot() {
        SimulatedProcess own = process;
        own.run(() -> {
            node = starter.start(host, own, disk);
            node.whenDisplaced(_ -> own.newLoop().execute(this::exitAsDisplaced));
        });
    }

    /** As under a supervisor, it is started again a second later. */
    private void exitAsDisplaced() {
        SimulatedProcess displaced = process;
        exit("exits, since another process has its name");
        starter.later(() -> {
            if (process == displaced) {
                restart();
            }
        });
    }

    private void exit(String how) {
        if (isUp()) {
            note(how);
            kill();
            host.processDied();
        }
    }

    private void kill() {
        var _ = newestMap();
        process.kill();
        node = null;
    }

    private void note(String what) {
        trace.note(name() + " " + what);
    }
}
