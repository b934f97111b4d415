package dev.vatline.cli.archive;

import dev.vatline.node.archive.ArchiveStore;
import dev.vatline.node.backup.BackupException;
import dev.vatline.node.metadata.Labels;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import javax.xml.stream.XMLStreamException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentials;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.retries.api.BackoffStrategy;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * An archive in a bucket of any S3 server. The library limits each attempt, and repeats those that may pass. It uses only the oldest
 * requests, which every server has.
 */
final class BucketStore implements ArchiveStore {
    static final Duration LONGEST_ATTEMPT = Duration.ofMinutes(1);

    private static final Duration SILENCE = Duration.ofSeconds(20);

    /** Well below the time for which replicas keep their logs. */
    private static final Duration LONGEST_CALL = Duration.ofMinutes(2);

    /** Their pauses add up to about 45 seconds. */
    private static final int MOST_ATTEMPTS = 12;

    private static final BackoffStrategy PAUSES =
            BackoffStrategy.exponentialDelayHalfJitter(Duration.ofMillis(200), Duration.ofSeconds(10));
    private static final int DELETES_AT_ONCE = 25;

    /** An answer that breaks off among its headers has no body, which the library reads as a listing of nothing. */
    private static final class WholeListings implements ExecutionInterceptor {
        @Override
        public void afterUnmarshalling(Context.AfterUnmarshalling call, ExecutionAttributes attributes) {
            if (call.response() instanceof ListObjectsResponse page && page.isTruncated() == null) {
                throw RetryableException.create("the listing does not say whether it is whole");
            }
        }
    }

    private final BucketFile place;
    private final S3Client client;

    BucketStore(Path file, Duration longestAttempt) {
        place = BucketFile.read(file);
        // All that the library would otherwise look for is given: in profiles, variables or a machine's metadata
        // service.
        client = S3Client.builder()
                .endpointOverride(place.endpoint())
                .region(Region.of(place.region()))
                .credentialsProvider(() -> credentialsIn(file))
                .defaultsMode(DefaultsMode.STANDARD)
                .dualstackEnabled(false)
                .fipsEnabled(false)
                .forcePathStyle(place.hasPathStyle())
                .disableS3ExpressSessionAuth(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(settings -> settings.defaultProfileFile(
                                ProfileFile.aggregator().build())
                        .addExecutionInterceptor(new WholeListings())
                        .apiCallAttemptTimeout(longestAttempt)
                        .apiCallTimeout(LONGEST_CALL)
                        .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                .maxAttempts(MOST_ATTEMPTS)
                                .backoffStrategy(PAUSES)
                                .throttlingBackoffStrategy(PAUSES)
                                .circuitBreakerEnabled(false)
                                // That is all that the library sees of an answer that broke off.
                                .retryOnExceptionOrCauseInstanceOf(XMLStreamException.class)
                                .retryOnExceptionOrCauseInstanceOf(DateTimeParseException.class)
                                .build()))
                // The JDK's own client cannot give up an upload over TLS that the server has stopped reading.
                .httpClientBuilder(Apache5HttpClient.builder()
                        .expectContinueEnabled(false)
                        .connectionTimeout(SILENCE)
                        .socketTimeout(SILENCE)
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useSystemPropertyValues(false)
                                .useEnvironmentVariableValues(false)
                                .build()))
                .build();
    }

    /** They are read for each call, so a key can be replaced under an archiver. */
    private static AwsCredentials credentialsIn(Path file) {
        try {
            BucketFile now = BucketFile.read(file);
            return AwsBasicCredentials.create(now.accessKey(), now.secretKey());
        } catch (UncheckedIOException | IllegalArgumentException | IllegalStateException e) {
            throw SdkClientException.create(e.getMessage(), e);
        }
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
    public Page page(String folder, String after) {
        ListObjectsResponse page = listAfter(folder, after.isEmpty() ? null : place.prefix() + after);
        while (page.contents().isEmpty() && page.isTruncated() && page.nextMarker() != null) {
            page = listAfter(folder, page.nextMarker());
        }
        List<String> names = page.contents().stream()
                .map(object -> object.key().substring(place.prefix().length()))
                .toList();
        if (names.isEmpty() ? page.isTruncated() : names.getFirst().compareTo(after) <= 0) {
            throw new BackupException("cannot list " + place + folder + ": the server does not go on from a marker");
        }
        return new Page(names, !page.isTruncated());
    }

    private ListObjectsResponse listAfter(String folder, @Nullable String marker) {
        return call(
                "list",
                folder,
                () -> client.listObjects(request -> request.bucket(place.bucket())
                        .prefix(place.prefix() + folder + "/")
                        .marker(marker)));
    }

    @Override
    public void delete(List<String> names) {
        names.stream()
                .gather(Gatherers.mapConcurrent(DELETES_AT_ONCE, this::delete))
                .forEach(_ -> {});
    }

    private DeleteObjectResponse delete(String name) {
        return call(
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
