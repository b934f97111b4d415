package dev.vatline.cli.cluster;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a local cluster of its own. */
abstract class OnThreeNodes {
    @TempDir
    Path folder;

    Launcher launcher;

    @BeforeEach
    void start() throws Exception {
        launcher = Launcher.packaged(folder);
        launcher.succeed("cluster up --nodes 3");
    }

    @AfterEach
    void stop() throws Exception {
        launcher.succeed("cluster down --delete");
    }
}
