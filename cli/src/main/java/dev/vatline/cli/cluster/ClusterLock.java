package dev.vatline.cli.cluster;

import dev.vatline.cluster.Folders;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.platform.PrivateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;

/** Makes the commands that change the local cluster take turns. */
final class ClusterLock implements AutoCloseable {
    private final FileChannel file;

    ClusterLock() throws IOException {
        PrivateFiles.createFolder(Folders.state());
        file = FileChannel.open(
                Folders.state().resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (file.tryLock() == null) {
            System.err.println("vatline: waiting for another cluster command");
            file.lock();
        }
    }

    static void change(Consumer<LocalCluster> change) throws IOException {
        try (var _ = new ClusterLock();
                LocalCluster cluster = LocalCluster.open(Folders.lastingCluster())) {
            change.accept(cluster);
        }
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
