package dev.vatline.cluster;

import dev.vatline.log.Storage;
import dev.vatline.log.store.RocksCheckpoints;
import dev.vatline.node.NodeMain;
import dev.vatline.node.ServicePosts;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.migration.Migrations;
import dev.vatline.platform.Address;
import dev.vatline.platform.Processes;
import dev.vatline.platform.disk.RealDisk;
import dev.vatline.platform.inject.Party;
import dev.vatline.platform.wire.ClusterMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link LocalCluster}, running or not. A process counts as this node only if its id is the recorded one
 * and its command line names this node's configuration, so an id that was reused is never signalled.
 */
public final class LocalNode {
    private static final Duration START_PATIENCE = Duration.ofSeconds(90);
    private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);
    private static final Duration POSTS_PATIENCE = Duration.ofDays(365);
    private static final Duration KILL_PATIENCE = Duration.ofSeconds(60);

    private final ClusterFiles files;
    private final Party party;
    private final Address address;
    private final boolean tiedToThisProcess;
    private @Nullable Process child;
    private @Nullable Process pauser;
    private @Nullable Brake brake;
    private boolean retired;

    LocalNode(ClusterFiles files, Party party, Address address, boolean tiedToThisProcess) {
        this.files = files;
        this.party = party;
        this.address = address;
        this.tiedToThisProcess = tiedToThisProcess;
    }

    public String name() {
        return party.name();
    }

    public String region() {
        return party.region();
    }

    /** The cluster's map as this node last saved it, if it has. */
    Optional<ClusterMap> savedMap() {
        return Optional.of(dataFolder())
                .filter(Files::isDirectory)
                .map(data -> new Storage(new RealDisk(data), new RocksCheckpoints()).load(ClusterMetadata.FILE))
                .map(saved -> Migrations.readCharter(saved).map());
    }

    public Address address() {
        return address;
    }

    public Address webAddress() {
        return files.webAddress(name());
    }

    /** Its web port, whose certificate is from the cluster's authority. */
    public URI web() {
        return URI.create("https://" + webAddress());
    }

    public Path configFile() {
        return files.config(name());
    }

    public Path dataFolder() {
        return files.node(name()).resolve("data");
    }

    /** What all of this node's processes have printed. */
    public Path logFile() {
        return files.node(name()).resolve("node.log");
    }

    /** Empty when the node is not running. A paused node is running. */
    public synchronized Optional<ProcessHandle> process() {
        if (tiedToThisProcess || (child != null && child.isAlive())) {
            return Optional.ofNullable(child).filter(Process::isAlive).map(Process::toHandle);
        }
        try {
            String config = configFile().toString();
            return ProcessHandle.of(Long.parseLong(Files.readString(pidFile()).strip()))
                    .filter(found -> ProcessFacts.commandLine(found).endsWith(" " + config));
        } catch (IOException | NumberFormatException neverStarted) {
            return Optional.empty();
        }
    }

    public boolean isRunning() {
        return process().isPresent();
    }

    public boolean isPaused() {
        return process().filter(ProcessFacts::isStopped).isPresent();
    }

    /** Zero when the node is not running. */
    public long residentBytes() {
        return process().map(ProcessFacts::residentBytes).orElse(0L);
    }

    /** Its resident memory, with only its share of what other processes map too. These add up over a cluster. */
    public long proportionalBytes() {
        return process().map(ProcessFacts::proportionalBytes).orElse(0L);
    }

    /** The most that its present process has had. Outside Linux, what it has now. */
    public long peakResidentBytes() {
        return process().map(ProcessFacts::peakResidentBytes).orElse(0L);
    }

    /** Of its present process; zero when the node is not running. */
    public Duration cpuTime() {
        return process().flatMap(found -> found.info().totalCpuDuration()).orElse(Duration.ZERO);
    }

    /** Starts the process unless it is running, and does not wait for it to serve. */
    public synchronized void start() {
        if (retired) {
            throw new IllegalStateException("the cluster has been stopped");
        }
        if (isRunning()) {
            return;
        }
        List<String> command = new ArrayList<>();
        // Ctrl-C and a closed terminal reach the whole process group. Only the node's owner should end it.
        command.addAll(List.of("sh", "-c", "trap '' HUP INT; exec \"$@\"", "sh", NodeJvm.java(), "@java.options"));
        command.add((tiedToThisProcess ? TiedNode.class : NodeMain.class).getName());
        command.add(configFile().toString());
        try {
            var builder = new ProcessBuilder(command)
                    .directory(files.folder().toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(Redirect.appendTo(logFile().toFile()));
            builder.environment().putAll(NodeJvm.ENVIRONMENT);
            child = builder.start();
            Files.writeString(pidFile(), child.pid() + "\n");
        } catch (IOException failure) {
            kill();
            throw new UncheckedIOException("cannot start " + name() + ": " + failure.getMessage(), failure);
        }
    }

    /** Waits until the node has opened its port, or throws and says why it has not. */
    public void awaitListening() {
        if (!Tools.await(START_PATIENCE, this::isListening)) {
            throw new IllegalStateException(name() + " did not open its port in time: " + lastWords());
        }
    }

    /** Ends the process with no warning, as a crash would, and waits until it has gone. */
    public synchronized void kill() {
        releaseBrake();
        process().ifPresent(found -> {
            List<ProcessHandle> trials = found.children().toList();
            found.destroyForcibly();
            if (!Tools.await(KILL_PATIENCE, () -> ProcessFacts.hasEnded(found))) {
                throw new IllegalStateException(name() + " (process " + found.pid() + ") did not end when killed");
            }
            awaitEnd(trials);
        });
        if (child != null) {
            Processes.awaitExit(child);
        }
        endPauser();
    }

    /** Lets the node hand over and close its files, and kills it if that takes ten seconds. */
    public void stop() {
        stop(() -> false);
    }

    /** As {@link #stop()}, but if the node says that it waits for its posts, this runs {@code notice} and waits too. */
    public void stopAfterPosts(Runnable notice) {
        long earlierBytes = logFile().toFile().length();
        stop(() -> {
            boolean hasPosts = linesFrom(earlierBytes).stream().anyMatch(line -> line.contains(ServicePosts.WAITING));
            if (hasPosts) {
                notice.run();
            }
            return hasPosts;
        });
    }

    private synchronized void stop(BooleanSupplier mayTakeLonger) {
        releaseBrake();
        if (isPaused()) {
            resume();
        }
        process().ifPresent(found -> {
            List<ProcessHandle> trials = found.children().toList();
            found.destroy();
            if (!Tools.await(STOP_PATIENCE, () -> ProcessFacts.hasEnded(found)) && mayTakeLonger.getAsBoolean()) {
                Tools.await(POSTS_PATIENCE, () -> ProcessFacts.hasEnded(found));
            }
            awaitEnd(trials);
        });
        kill();
    }

    /** Kills the node if it is running, and starts it. */
    public synchronized void restart() {
        kill();
        start();
    }

    /** Kills the node and deletes its data. When it is started again, it has an empty disk. */
    public synchronized void destroy() {
        kill();
        Folders.delete(dataFolder());
    }

    /** Freezes the process. Its connections stay open. */
    public synchronized void pause() {
        releaseBrake();
        ProcessHandle found = running();
        if (tiedToThisProcess && pauser == null) {
            // A frozen node cannot notice that its owner has died, so this wakes it then.
            try {
                pauser = new ProcessBuilder(
                                "sh", "-c", "trap '' HUP INT; read -r _; kill -CONT $0", Long.toString(found.pid()))
                        .start();
            } catch (IOException failure) {
                throw new UncheckedIOException("cannot pause " + name() + ": " + failure.getMessage(), failure);
            }
        }
        signal("STOP", found);
        Tools.await(STOP_PATIENCE, () -> ProcessFacts.isStopped(found) || ProcessFacts.hasEnded(found));
    }

    /** Lets the process run for only this share of the time, until it is resumed or ends. */
    public synchronized void slowTo(double share) {
        releaseBrake();
        brake = new Brake(running(), share);
    }

    /** Ends a pause or a slowing. */
    public synchronized void resume() {
        releaseBrake();
        signal("CONT", running());
        endPauser();
    }

    /**
     * Makes every write to a file fail, as on a full disk, or ends that. It lasts until the process ends. It needs
     * Linux's {@code prlimit}.
     */
    public synchronized void refuseWrites(boolean refused) {
        Tools.run("prlimit", "--pid", Long.toString(running().pid()), refused ? "--fsize=0:" : "--fsize=unlimited:");
    }

    /** The last line that the node printed, which says why if it gave up. */
    public String lastWords() {
        return lastLines().stream().reduce("it printed nothing", (_, later) -> later);
    }

    private List<String> lastLines() {
        return linesFrom(Math.max(0, logFile().toFile().length() - (64 << 10)));
    }

    private List<String> linesFrom(long offset) {
        try (var log = Files.newInputStream(logFile())) {
            log.skipNBytes(offset);
            return new String(log.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("\t"))
                    .toList();
        } catch (IOException unreadable) {
            return List.of("it has no log");
        }
    }

    /** From now on it cannot be started, whatever other threads are doing. */
    synchronized void retire() {
        retired = true;
    }

    /** A node that has been drained or abandoned ends as soon as it hears of that, which is no failure. */
    void requireRunning() {
        if (!isRunning()
                && lastLines().stream().noneMatch(line -> line.contains("has been removed from its cluster"))) {
            throw new IllegalStateException(name() + " has stopped: " + lastWords());
        }
    }

    private boolean isListening() {
        requireRunning();
        return !isRunning() || Ports.answers(address);
    }

    /** A node that has just started has a process that tries its data folder, and writes there until it is done. */
    private static void awaitEnd(List<ProcessHandle> trials) {
        Tools.await(KILL_PATIENCE, () -> trials.stream().allMatch(ProcessFacts::hasEnded));
    }

    private void releaseBrake() {
        if (brake != null) {
            brake.release();
            brake = null;
        }
    }

    private void endPauser() {
        if (pauser != null) {
            Processes.awaitExit(pauser.destroyForcibly());
            pauser = null;
        }
    }

    private ProcessHandle running() {
        return process().orElseThrow(() -> new IllegalStateException(name() + " is not running"));
    }

    private static void signal(String signal, ProcessHandle process) {
        Tools.run("sh", "-c", "kill -" + signal + " " + process.pid());
    }

    private Path pidFile() {
        return files.node(name()).resolve("pid");
    }
}
