package dev.vatline.node;

import dev.vatline.log.CheckpointTrial;
import dev.vatline.node.config.ConfigFile;
import dev.vatline.node.config.NodeConfig;
import dev.vatline.node.fatal.LastResort;
import dev.vatline.platform.netty.HostNames;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node as a whole process, until it is signalled or removed from its cluster. */
public final class NodeMain {
    private static final Logger LOG = LoggerFactory.getLogger(NodeMain.class);
    private static final int EXIT_CANNOT_START = 1;
    private static final int EXIT_MISUSE = 2;

    private NodeMain() {}

    public static void main(String[] arguments) {
        HostNames.keepAnswersBriefly();
        if (arguments.length != 1) {
            System.err.println("vatline: a node takes one argument, its configuration file");
            System.exit(EXIT_MISUSE);
        }
        try {
            run(ConfigFile.read(Path.of(arguments[0])));
        } catch (RuntimeException e) {
            System.err.println("vatline: " + (e.getMessage() == null ? e : e.getMessage()));
            System.exit(EXIT_CANNOT_START);
        }
    }

    /** Returns only when the node has been drained and removed. Throws if the map contradicts its file or release, or another process has its name. */
    public static void run(NodeConfig config) {
        LastResort resort = new LastResort();
        Thread.setDefaultUncaughtExceptionHandler(resort);
        // Before the trial, which writes in the folder.
        NodeProcess.checkData(config).forEach(LOG::warn);
        CheckpointTrial trial = CheckpointTrial.start(config.data());
        try (NodeProcess process = NodeProcess.start(config, resort)) {
            Runtime.getRuntime().addShutdownHook(new Thread(resort.before(process::close), "vatline-stop"));
            var over = new CompletableFuture<Optional<String>>();
            process.node().requireRegion(config.region(), why -> over.complete(Optional.of(why)));
            process.node().whenDisplaced(why -> over.complete(Optional.of(why)));
            trial.require();
            Thread.ofPlatform().name("vatline-upkeep").daemon().start(JvmUpkeep::run);
            process.node().whenRemoved(() -> over.complete(Optional.empty()));
            over.join().ifPresent(why -> {
                process.dropPosts();
                throw new IllegalStateException(why);
            });
            LOG.info(
                    process.node().metadata().map().heirs().isEmpty()
                            ? "{} has been removed from its cluster, and {} may be deleted"
                            : "{} has been removed from its cluster. If it held a kernel that was abandoned, {} may be all that is left of that",
                    config.name(),
                    config.data());
        }
    }
}
