package dev.vatline.cli.archive;

import dev.vatline.node.archive.ArchiveStore;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.metadata.Labels;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** An archive in a bucket of any S3 server. */
final class BucketStore implements ArchiveStore {
    private static final Duration SILENCE = Duration.ofSeconds(30);
    private static final Duration LONGEST_CALL = Duration.ofMinutes(5);

    private final BucketFile place;
    private final S3Client client;

    private BucketStore(BucketFile place) {
        this.place = place;
        // All that the library would otherwise look for is given: in profiles, variables or a machine's metadata
        // service.
        client = S3Client.builder()
                .endpointOverride(place.endpoint())
                .region(Region.of(place.region()))
                .credentialsProvider(StaticCredentialsProvider.create(
                        AwsBasicCredentials.create(place.accessKey(), place.secretKey())))
                .defaultsMode(DefaultsMode.STANDARD)
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .forcePathStyle(place.hasPathStyle())
                .disableS3ExpressSessionAuth(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(settings -> settings.defaultProfileFile(
                                ProfileFile.aggregator().build())
                        .apiCallTimeout(LONGEST_CALL))
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .connectionTimeout(SILENCE)
                        .socketTimeout(SILENCE)
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useSystemPropertyValues(false)
                                .useEnvironmentVariablesValues(false)
                                .build()))
                .build();
    }

    static ArchiveStore of(Path file) {
        return new BucketStore(BucketFile.read(file));
    }

    /** The server checks the digest, so an object that was damaged on its way is not stored. */
    @Override
    public void put(String name, byte[] contents) {
        var _ = call(
                "write",
                name,
                () -> client.putObject(
                        request -> request.bucket(place.bucket())
                                .key(place.prefix() + name)
                                .contentMD5(Md5Utils.md5AsBase64(contents)),
                        RequestBody.fromBytes(contents)));
    }

    @Override
    public Optional<byte[]> get(String name) {
        return call("read", name, () -> {
            try {
                return Optional.of(client.getObjectAsBytes(
                                request -> request.bucket(place.bucket()).key(place.prefix() + name))
                        .asByteArrayUnsafe());
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            }
        });
    }

    @Override
    public boolean has(String name) {
        return call("read", name, () -> {
            try {
                var _ = client.headObject(
                        request -> request.bucket(place.bucket()).key(place.prefix() + name));
                return true;
            } catch (NoSuchKeyException _) {
                return false;
            }
        });
    }

    @Override
    public List<String> list(String folder) {
        return call(
                "list",
                folder,
                () -> client
                        .listObjectsV2Paginator(
                                request -> request.bucket(place.bucket()).prefix(place.prefix() + folder + "/"))
                        .contents()
                        .stream()
                        .map(S3Object::key)
                        .map(key -> key.substring(place.prefix().length()))
                        .toList());
    }

    @Override
    public void delete(String name) {
        var _ = call(
                "delete",
                name,
                () -> client.deleteObject(
                        request -> request.bucket(place.bucket()).key(place.prefix() + name)));
    }

    private <T> T call(String verb, String name, Supplier<T> call) {
        try {
            return call.get();
        } catch (SdkException e) {
            throw new BackupException("cannot %s %s%s: %s"
                    .formatted(verb, place, name, Labels.printable(String.valueOf(e.getMessage()))));
        }
    }

    @Override
    public String toString() {
        return place.toString();
    }
}
