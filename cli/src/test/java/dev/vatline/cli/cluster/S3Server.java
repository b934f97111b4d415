package dev.vatline.cli.cluster;

import dev.vatline.cli.web.Scripts;
import dev.vatline.cluster.Ports;
import dev.vatline.platform.Address;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS on the loopback address, with one bucket and one user. */
final class S3Server implements AutoCloseable {
    private static final String SECRET = "only-for-this-test";
    private static final List<String> PORTS = List.of(
            "s3.port",
            "s3.port.grpc",
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc");

    private final Process process;
    private final String endpoint;

    S3Server(Path folder) throws IOException {
        Optional<Path> weed = Scripts.find("weed");
        Scripts.require("ArchiveIT", weed.isPresent(), "SeaweedFS (conda-forge's seaweedfs)");
        Files.createDirectories(folder);
        Files.writeString(folder.resolve("users.json"), """
                {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
                  "credentials": [{"accessKey": "test", "secretKey": "%s"}]}]}""".formatted(SECRET));
        List<String> command = new ArrayList<>(List.of(
                weed.orElseThrow().toString(),
                "server",
                "-dir=.",
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-volume.minFreeSpace=0",
                "-s3",
                "-s3.config=users.json",
                "-s3.port.iceberg=0",
                "-s3.localSocket=s3.sock",
                "-filer.localSocket=filer.sock"));
        List<Address> free = Ports.free(PORTS.size());
        for (int i = 0; i < PORTS.size(); i++) {
            command.add("-" + PORTS.get(i) + "=" + free.get(i).port());
        }
        endpoint = "http://127.0.0.1:" + free.getFirst().port();
        process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("output").toFile())
                .start();
    }

    /** Waits for the server, makes the bucket, and returns the text of the file that names it. */
    String bucketFile() throws InterruptedException {
        try (S3Client client = S3Client.builder()
                .endpointOverride(URI.create(endpoint))
                .region(Region.of("local"))
                .credentialsProvider(StaticCredentialsProvider.create(AwsBasicCredentials.create("test", SECRET)))
                .defaultsMode(DefaultsMode.STANDARD)
                .forcePathStyle(true)
                .build()) {
            while (!isCreated(client)) {
                Thread.sleep(200);
            }
        }
        return """
                endpoint = "%s"
                region = "local"
                bucket = "backups"
                prefix = "settlement"
                access_key = "test"
                secret_key = "%s"
                """.formatted(endpoint, SECRET);
    }

    private boolean isCreated(S3Client client) {
        try {
            client.createBucket(request -> request.bucket("backups"));
            return true;
        } catch (SdkException e) {
            if (!process.isAlive()) {
                throw e;
            }
            return false;
        }
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }
}
