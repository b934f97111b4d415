package dev.vatline.audit.cluster;

import dev.vatline.audit.check.UpgradeEvidence.Phase;
import dev.vatline.audit.versions.AddedCounter;
import dev.vatline.audit.versions.Books;
import dev.vatline.audit.versions.FirstCounter;
import dev.vatline.audit.versions.FirstMeter;
import dev.vatline.audit.versions.MigratedCounter;
import dev.vatline.audit.versions.SecondMeter;
import dev.vatline.audit.versions.UnfitMeter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** The audit's vats as a deployed program, and the history of its versions. Each version has one kind of meter. */
public final class Program {
    public static final String NAME = "audit";

    private static final List<Class<?>> NOT_IN_ALL = List.of(
            Books.class,
            FirstMeter.class,
            SecondMeter.class,
            AddedCounter.class,
            UnfitMeter.class,
            FirstCounter.class,
            MigratedCounter.class);

    private final Cluster cluster;
    private final Path jar;
    private final List<Class<?>> inEveryVersion;
    private final List<Phase> history = new CopyOnWriteArrayList<>(List.of(Phase.FIRST));

    public Program(Cluster cluster, Path jar, List<Class<?>> inEveryVersion) {
        this.inEveryVersion = inEveryVersion;
        this.cluster = cluster;
        this.jar = jar;
        cluster.launcher.run("deploy", jarWith(FirstMeter.class, FirstCounter.class), "--name", NAME);
    }

    /** Upgrades or rolls back, whichever changes the version, and waits until every vat has switched. */
    public void change() {
        if (history.getLast() == Phase.FIRST) {
            Path second = secondJar();
            history.add(Phase.UPGRADING);
            cluster.launcher.run(
                    "upgrade", second, "--name", NAME, "--allow-removals", "--timeout", Waiting.PATIENCE.toSeconds());
            history.add(Phase.SECOND);
        } else {
            history.add(Phase.ROLLING_BACK);
            cluster.launcher.run("rollback", NAME, "--to", 1, "--timeout", Waiting.PATIENCE.toSeconds());
            history.add(Phase.FIRST);
        }
    }

    /** Returns with the second version running. */
    public void upgrade() {
        if (history.getLast() == Phase.FIRST) {
            change();
        }
    }

    /** Returns with the first version running. */
    public void rollBack() {
        if (history.getLast() == Phase.SECOND) {
            change();
        }
    }

    public Path secondJar() {
        return jarWith(SecondMeter.class, AddedCounter.class, MigratedCounter.class);
    }

    /** Offers a version that could not read what the others saved. */
    public Launcher.Reply offerUnfit() {
        return cluster.launcher.ask("upgrade", jarWith(UnfitMeter.class), "--name", NAME);
    }

    /** A mark to give to {@link #phasesSince}. */
    public int now() {
        return history.size() - 1;
    }

    public List<Phase> phasesSince(int mark) {
        return history.stream().skip(mark).toList();
    }

    private Path jarWith(Class<?>... own) {
        Path version = cluster.folder().resolve(own[0].getSimpleName() + ".jar");
        if (Files.exists(version)) {
            return version;
        }
        try (FileSystem files = FileSystems.newFileSystem(Files.copy(jar, version))) {
            for (Class<?> other : NOT_IN_ALL) {
                if (!List.of(own).contains(other) && !inEveryVersion.contains(other)) {
                    for (Class<?> member : other.getNestMembers()) {
                        Files.delete(files.getPath(member.getName().replace('.', '/') + ".class"));
                    }
                }
            }
            return version;
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
