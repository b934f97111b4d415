package dev.vatline.log;

import dev.vatline.platform.Processes;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Assumptions;

/** A small file system in memory. A test that needs one is skipped where mounting is not permitted. */
record Volume(Path path) implements AutoCloseable {
    static Volume mount(Path path, String options) {
        Assumptions.assumeTrue(
                run("mount", "-t", "tmpfs", "-o", options, "tmpfs", path.toString()), "mounting is not permitted");
        return new Volume(path);
    }

    @Override
    public void close() {
        run("umount", "--lazy", path.toString());
    }

    private static boolean run(String... command) {
        try {
            return Processes.awaitExit(new ProcessBuilder(command).start()) == 0;
        } catch (IOException e) {
            return false;
        }
    }
}
