package dev.vatline.log;

import dev.vatline.base.Encoder;
import dev.vatline.log.store.Checkpoint;
import dev.vatline.log.store.Mark;
import dev.vatline.log.store.RocksCheckpoints;
import dev.vatline.platform.Processes;
import dev.vatline.platform.disk.RealDisk;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.rocksdb.RocksDB;
import org.slf4j.LoggerFactory;

/**
 * Loads RocksDB, writes a checkpoint in a data folder and reads it back, so that a node learns at its start what it would
 * otherwise learn under load. That runs in a process of its own, since the library would stay in an idle node's memory.
 */
public final class CheckpointTrial {
    /** Each process has its own folder, since one that a killed node started may still run. Earlier releases had one. */
    private static final Pattern FOLDER = Pattern.compile("trial(?:-([0-9]{1,18}))?");

    private static final int EXIT_DISK_FAILED = 74;

    private final Path data;
    private final boolean isNew;
    private final Process process;

    private CheckpointTrial(Path data, boolean isNew, Process process) {
        this.data = data;
        this.isNew = isNew;
        this.process = process;
    }

    /** Returns at once. */
    public static CheckpointTrial start(Path data) {
        RealDisk folder = RealDisk.at(data);
        boolean isNew = new Storage(folder, new RocksCheckpoints()).groups().isEmpty();
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx32m",
                "-XX:+UseSerialGC",
                "-Xint",
                "-XX:-UsePerfData",
                "-Dslf4j.internal.verbosity=ERROR",
                "-cp",
                classPath()));
        for (String property : List.of("java.library.path", "java.io.tmpdir")) {
            command.add("-D" + property + "=" + System.getProperty(property));
        }
        command.addAll(List.of(CheckpointTrial.class.getName(), folder.toString()));
        try {
            return new CheckpointTrial(
                    data,
                    isNew,
                    new ProcessBuilder(command).redirectErrorStream(true).start());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot start a process to try the data folder " + data + ": " + e, e);
        }
    }

    /**
     * Waits, and throws if the node should not run. One that has replicas may run on a failing disk: it may only be full,
     * and they go on when it has room.
     */
    public void require() {
        String problem = "the data folder " + data + " cannot hold a checkpoint: " + output();
        int exit = Processes.awaitExit(process);
        if (exit == EXIT_DISK_FAILED && !isNew) {
            LoggerFactory.getLogger(CheckpointTrial.class).error("Running, although {}", problem);
        } else if (exit != 0) {
            throw new IllegalStateException(problem);
        }
    }

    public static void main(String[] arguments) {
        try {
            run(new RealDisk(Path.of(arguments[0])));
        } catch (RuntimeException e) {
            System.err.println(e.getMessage());
            System.exit(e instanceof UncheckedIOException ? EXIT_DISK_FAILED : 1);
        }
    }

    static void run(RealDisk data) {
        String own = "trial-" + ProcessHandle.current().pid();
        data.list().stream()
                .filter(name -> name.equals(own) || isLeftOver(name))
                .forEach(data::delete);
        try (Checkpoint checkpoint = new RocksCheckpoints().open(makeIn(data, own))) {
            checkpoint.write(List.of(Mark.origin(List.of(0)).toCell()));
            Mark.of(checkpoint);
        } finally {
            data.delete(own);
        }
    }

    private static boolean isLeftOver(String name) {
        Matcher folder = FOLDER.matcher(name);
        return folder.matches()
                && (folder.group(1) == null
                        || ProcessHandle.of(Long.parseLong(folder.group(1))).isEmpty());
    }

    /** Unlike {@link RealDisk#folder}, this does not bring back a data folder that has been deleted. */
    private static RealDisk makeIn(RealDisk data, String name) {
        try {
            return new RealDisk(Files.createDirectory(data.path().resolve(name)));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot make a folder in " + data + ": " + e, e);
        }
    }

    /** Only the jars that the trial needs. Opening a node's other jars would take longer than the trial. */
    private static String classPath() {
        return Stream.of(CheckpointTrial.class, RealDisk.class, Encoder.class, RocksDB.class, LoggerFactory.class)
                .map(type -> type.getProtectionDomain().getCodeSource().getLocation())
                .map(location -> Path.of(URI.create(location.toString())).toString())
                .collect(Collectors.joining(File.pathSeparator));
    }

    private String output() {
        try (var in = process.getInputStream()) {
            return new String(in.readAllBytes(), Charset.defaultCharset()).strip();
        } catch (IOException e) {
            return e.toString();
        }
    }
}
