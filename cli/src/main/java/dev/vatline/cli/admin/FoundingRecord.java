package dev.vatline.cli.admin;

import dev.vatline.node.access.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** This machine's note that a first token's cluster exists. Nodes whose volumes are all missing cannot know that. */
record FoundingRecord(Path file) {
    /** The token's digest is in every node's configuration, and is no secret. */
    static FoundingRecord of(Path state, String token) {
        return new FoundingRecord(state.resolve("founded").resolve(Tokens.digest(token)));
    }

    boolean exists() {
        return Files.exists(file);
    }

    IllegalStateException refusal() {
        return new IllegalStateException(
                "this cluster has been founded before, as " + file + " records, but its nodes have no data now."
                        + " Stop them, put their data folders back or mount their volumes, and start them again. To start over with no data, or if that founding was cut short, add --again");
    }

    /** The cluster exists either way, so a failure is only reported. */
    void save() {
        try {
            Files.createDirectories(file.getParent());
            Files.write(file, new byte[0]);
        } catch (IOException e) {
            System.err.println("Cannot record the founding, so a second one would not be refused: " + e);
        }
    }
}
