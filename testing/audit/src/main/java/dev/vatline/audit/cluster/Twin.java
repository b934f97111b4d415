package dev.vatline.audit.cluster;

import dev.vatline.platform.Processes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;

/** A second process under a founder's name, as when a machine is cloned, or rebuilt while it is only thought to be dead. */
public final class Twin implements AutoCloseable {
    private final Cluster cluster;
    private final Node original;
    private final Node twin;
    private final Process process;

    /** Starts it, on a copy of the founder's data or on none. */
    public Twin(Cluster cluster, String name, boolean hasData) {
        this.cluster = cluster;
        original = cluster.node(name);
        Path folder = original.folder().resolveSibling(name + "-twin");
        String web = Newcomer.freeAddress();
        twin = new Node(name, original.region(), Newcomer.freeAddress(), "https://" + web, folder);
        cluster.control("pause " + name);
        Disk.copy(original.folder(), folder);
        cluster.control("resume " + name);
        if (!hasData) {
            Disk.delete(twin.data());
        }
        String settings = Disk.read(original.configuration())
                .replace(URI.create(original.web()).getAuthority(), web);
        Disk.write(twin.configuration(), "listen = \"" + twin.address() + "\"\n" + settings);
        Disk.write(folder.resolve("node.log"), "");
        try {
            process = cluster.launcher
                    .command("node", twin.configuration())
                    .redirectOutput(folder.resolve("node.log").toFile())
                    .start();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Waits for either process to end, and gives its log's last line. It is empty if both go on. */
    public String awaitLoser() {
        boolean hasLoser =
                Waiting.poll(200, () -> !process.isAlive() || original.process().isEmpty(), isOver -> isOver);
        return hasLoser ? (process.isAlive() ? original : twin).log().lines().reduce("", (_, last) -> last) : "";
    }

    /** A founder that was too slow to answer has lost, and is started again. */
    @Override
    public void close() {
        Processes.awaitExit(process.destroyForcibly());
        Disk.delete(twin.folder());
        if (original.process().isEmpty()) {
            cluster.control("restart " + original.name());
        }
    }
}
