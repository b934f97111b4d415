package dev.vatline.examples.payments;

import dev.vatline.client.ClientOptions;
import dev.vatline.platform.Address;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Finds the cluster in the variables that {@code vatline env} sets. */
final class ClusterVariables {
    private ClusterVariables() {}

    static ClientOptions options() {
        return ClientOptions.of(
                Stream.of(System.getenv("VATLINE_CONNECT").split(",", -1))
                        .map(Address::parse)
                        .toList(),
                Path.of(System.getenv("VATLINE_AUTHORITY")),
                System.getenv("VATLINE_TOKEN"));
    }
}
