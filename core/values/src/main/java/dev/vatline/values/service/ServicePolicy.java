package dev.vatline.values.service;

import java.net.URI;
import java.net.URISyntaxException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How a service's calls are attempted. Start from {@link #DEFAULT}, which never gives up.
 *
 * @param concurrency how many calls all of its workers may have at once
 * @param timeout of one attempt
 * @param firstDelay before the second attempt. It doubles with each further one, up to {@code longestDelay}.
 * @param attempts after this many a call fails
 * @param giveUpAfter a call that has waited this long gets no further attempt
 * @param backlogBytes past this much that waits, new calls are refused
 * @param endpoint present if the nodes post its calls, in place of Java workers
 */
public record ServicePolicy(
        int concurrency,
        Duration timeout,
        Duration firstDelay,
        Duration longestDelay,
        Optional<Integer> attempts,
        Optional<Duration> giveUpAfter,
        long backlogBytes,
        Optional<Endpoint> endpoint) {
    public static final int MOST_CONCURRENCY = 10_000;
    public static final ServicePolicy DEFAULT = new ServicePolicy(
            64,
            Duration.ofSeconds(30),
            Duration.ofMillis(100),
            Duration.ofMinutes(1),
            Optional.empty(),
            Optional.empty(),
            1 << 30,
            Optional.empty());

    /**
     * Where calls are posted.
     *
     * @param credentials names a file of headers that each node has. The cluster never stores what is in it.
     */
    public record Endpoint(String url, Optional<String> credentials) {
        public Endpoint {
            require(
                    isPlainUrl(url),
                    "the address must be an http or https URL of up to 2000 characters, with no user or password, and a host of ASCII letters, digits, - and . (use xn-- for other letters)");
            require(
                    credentials.orElse("none").matches("[\\w-]{1,100}"),
                    "the credentials' name can have only letters, digits, _ and -");
        }

        private static boolean isPlainUrl(String url) {
            try {
                URI uri = new URI(url);
                return url.matches("https?://.{1,1992}")
                        && uri.getHost() != null
                        && uri.getUserInfo() == null
                        && uri.getPort() <= 0xFFFF;
            } catch (URISyntaxException _) {
                return false;
            }
        }
    }

    public ServicePolicy {
        require(
                concurrency >= 1 && concurrency <= MOST_CONCURRENCY,
                "the concurrency must be from 1 to " + MOST_CONCURRENCY);
        require(attempts.orElse(1) >= 1 && backlogBytes >= 1, "the attempts and the backlog must be positive");
        for (Duration time : List.of(timeout, firstDelay, longestDelay, giveUpAfter.orElse(timeout))) {
            require(
                    time.isPositive() && time.toDays() <= 365 && time.toMillis() >= 1,
                    "each time must be from 1 ms to 365 days");
        }
        require(firstDelay.compareTo(longestDelay) <= 0, "the first delay cannot pass the longest");
    }

    public ServicePolicy withConcurrency(int calls) {
        return new ServicePolicy(
                calls, timeout, firstDelay, longestDelay, attempts, giveUpAfter, backlogBytes, endpoint);
    }

    public ServicePolicy withTimeout(Duration time) {
        return new ServicePolicy(
                concurrency, time, firstDelay, longestDelay, attempts, giveUpAfter, backlogBytes, endpoint);
    }

    public ServicePolicy withDelays(Duration first, Duration longest) {
        return new ServicePolicy(concurrency, timeout, first, longest, attempts, giveUpAfter, backlogBytes, endpoint);
    }

    /** Null is no limit. */
    public ServicePolicy withAttempts(@Nullable Integer most) {
        return new ServicePolicy(
                concurrency,
                timeout,
                firstDelay,
                longestDelay,
                Optional.ofNullable(most),
                giveUpAfter,
                backlogBytes,
                endpoint);
    }

    /** Null is never. */
    public ServicePolicy givingUpAfter(@Nullable Duration time) {
        return new ServicePolicy(
                concurrency,
                timeout,
                firstDelay,
                longestDelay,
                attempts,
                Optional.ofNullable(time),
                backlogBytes,
                endpoint);
    }

    public ServicePolicy withBacklogBytes(long most) {
        return new ServicePolicy(concurrency, timeout, firstDelay, longestDelay, attempts, giveUpAfter, most, endpoint);
    }

    /** Null leaves the calls to Java workers. */
    public ServicePolicy postingTo(@Nullable Endpoint target) {
        return new ServicePolicy(
                concurrency,
                timeout,
                firstDelay,
                longestDelay,
                attempts,
                giveUpAfter,
                backlogBytes,
                Optional.ofNullable(target));
    }

    /** How long a call rests once so many attempts have failed. */
    public long delayMillisAfter(int failed) {
        return (long)
                Math.min((double) longestDelay.toMillis(), Math.scalb((double) firstDelay.toMillis(), failed - 1));
    }

    /** For people. */
    public String describe() {
        return "%s, %d at once, timeout %d ms, retry after %d to %d ms%s%s, backlog %d MiB"
                .formatted(
                        endpoint.map(to -> "posts to " + to.url
                                        + to.credentials
                                                .map(name -> " with the credentials " + name)
                                                .orElse(""))
                                .orElse("Java workers"),
                        concurrency,
                        timeout.toMillis(),
                        firstDelay.toMillis(),
                        longestDelay.toMillis(),
                        attempts.map(most -> ", " + most + " attempts").orElse(""),
                        giveUpAfter
                                .map(time -> ", gives up after " + time.toMillis() + " ms")
                                .orElse(""),
                        backlogBytes >> 20);
    }

    private static void require(boolean holds, String rule) {
        if (!holds) {
            throw new IllegalArgumentException(rule);
        }
    }
}
