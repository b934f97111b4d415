package dev.vatline.node.admin;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How far a node has come in an upgrade.
 *
 * @param newest the last cluster version that its release has
 * @param migrated the version that all the kernels which it leads have reached
 * @param olderClients the names of the tokens with which clients of 0.5.0 have sessions there. 0.5.0 does not say.
 */
public record VersionReport(int newest, int migrated, Optional<List<String>> olderClients) {
    public VersionReport(int newest, int migrated) {
        this(newest, migrated, Optional.empty());
    }

    VersionReport plus(VersionReport other) {
        List<String> tokens =
                Stream.concat(olderTokens(), other.olderTokens()).distinct().toList();
        return new VersionReport(newest, Math.min(migrated, other.migrated), Optional.of(tokens));
    }

    Stream<String> olderTokens() {
        return olderClients.orElse(List.of()).stream();
    }
}
