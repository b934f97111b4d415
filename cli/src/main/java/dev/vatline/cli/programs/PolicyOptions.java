package dev.vatline.cli.programs;

import dev.vatline.node.config.Times;
import dev.vatline.values.service.ServicePolicy;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A service's name and policy on the command line. */
final class PolicyOptions {
    private static final String NONE = "none";

    @Parameters(paramLabel = "NAME", description = "The service's name, which no vat may have.")
    String name = "";

    @Option(
            names = "--post",
            paramLabel = "URL|none",
            description = "Post each call here. With none, Java workers take them.")
    private @Nullable String url;

    @Option(
            names = "--credentials",
            paramLabel = "NAME|none",
            description = "Add the headers in NAME.headers, a file beside each node's key. Repeat it with each --post.")
    private @Nullable String credentials;

    @Option(names = "--concurrency", paramLabel = "N", description = "Calls under way at once. At first 64.")
    private @Nullable Integer concurrency;

    @Option(names = "--attempt-timeout", paramLabel = "TIME", description = "At first 30s.")
    private @Nullable String timeout;

    @Option(
            names = "--retry",
            paramLabel = "TIME..TIME",
            description = "The first and the longest delay between attempts. At first 100ms..1m.")
    private @Nullable String delays;

    @Option(names = "--attempts", paramLabel = "N|none", description = "Fail a call after this many. At first none.")
    private @Nullable String attempts;

    @Option(
            names = "--give-up-after",
            paramLabel = "TIME|none",
            description = "Fail a call that has waited this long. At first none.")
    private @Nullable String giveUpAfter;

    @Option(
            names = "--backlog",
            paramLabel = "MIB",
            description = "Refuse new calls while this much waits. At first 1024.")
    private @Nullable Integer backlogMebibytes;

    ServicePolicy over(ServicePolicy earlier) {
        ServicePolicy policy = earlier.postingTo(endpoint(earlier.endpoint().orElse(null)));
        policy = concurrency == null ? policy : policy.withConcurrency(concurrency);
        policy = timeout == null ? policy : policy.withTimeout(time(timeout));
        policy = backlogMebibytes == null ? policy : policy.withBacklogBytes((long) backlogMebibytes << 20);
        policy = giveUpAfter == null
                ? policy
                : policy.givingUpAfter(giveUpAfter.equals(NONE) ? null : time(giveUpAfter));
        if (attempts != null && !attempts.matches("[0-9]{1,9}|" + NONE)) {
            throw new IllegalArgumentException("--attempts takes a number, or none");
        }
        policy = attempts == null
                ? policy
                : policy.withAttempts(attempts.equals(NONE) ? null : Integer.valueOf(attempts));
        List<String> range = delays == null ? List.of() : List.of(delays.split("\\.\\.", 2));
        return range.isEmpty() ? policy : policy.withDelays(time(range.getFirst()), time(range.getLast()));
    }

    /** A new address never inherits the last one's credentials. */
    private ServicePolicy.@Nullable Endpoint endpoint(ServicePolicy.@Nullable Endpoint earlier) {
        if (url == null && credentials == null) {
            return earlier;
        }
        String address = url != null ? url : earlier == null ? NONE : earlier.url();
        Optional<String> file = Optional.ofNullable(credentials).filter(word -> !word.equals(NONE));
        if (address.equals(NONE) && file.isPresent()) {
            throw new IllegalArgumentException("--credentials needs an address: give --post");
        }
        return address.equals(NONE) ? null : new ServicePolicy.Endpoint(address, file);
    }

    private static Duration time(String text) {
        return Duration.ofMillis(Times.millis(text)
                .orElseThrow(
                        () -> new IllegalArgumentException(text + " is not a time such as 250ms, 30s, 5m, 2h or 1d")));
    }
}
