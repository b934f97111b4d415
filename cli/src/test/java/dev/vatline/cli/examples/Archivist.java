package dev.vatline.cli.examples;

import static dev.vatline.bench.load.BundledProgram.EXAMPLES;

import dev.vatline.client.Client;
import dev.vatline.cluster.LocalCluster;
import dev.vatline.examples.archive.Archive;
import dev.vatline.examples.archive.ArchivingTill;
import dev.vatline.examples.archive.SqlArchive;
import dev.vatline.examples.archive.Till;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.Executors;

/** A process that serves the archive until it is killed or taken over. Its arguments: a cluster's folder, a JDBC URL. */
final class Archivist {
    private Archivist() {}

    public static void main(String[] arguments) throws SQLException {
        try (LocalCluster cluster = LocalCluster.open(Path.of(arguments[0]));
                Connection database = DriverManager.getConnection(arguments[1]);
                var writer = Executors.newSingleThreadExecutor();
                Client client = Client.connect(cluster.clientOptions("eu").named("archivist"))) {
            Archive archive = SqlArchive.serve(client, database, writer);
            client.await(client.getOrCreate(
                    "till",
                    Till.class,
                    EXAMPLES.blueprint(ArchivingTill.class, archive).onKernel(1)));
            System.out.println("serving");
            System.out.println(client.ended().join().type());
        }
    }
}
