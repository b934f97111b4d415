package dev.vatline.node;

import dev.vatline.node.charter.Charter;
import dev.vatline.platform.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This machine's note that a cluster's first token has been revoked. The token's digest stays in the configuration, and all else that
 * knows better is in data folders, which may be unmounted or moved aside.
 */
public final class FirstTokenNote {
    private static final Logger LOG = LoggerFactory.getLogger(FirstTokenNote.class);

    private final String digest;
    private final Path file;
    private volatile boolean isRevoked;

    /** Reads it from the machine's state folder. */
    public FirstTokenNote(Path state, Charter founding) {
        digest = founding.tokens().getFirst().digest();
        file = state.resolve("revoked").resolve(digest);
        isRevoked = Files.exists(file);
    }

    public boolean isRevoked() {
        return isRevoked;
    }

    /** Why that token must found no cluster. */
    public String objection() {
        return "the token of admin_token_sha256 has been revoked, as " + file + " records";
    }

    /** Looks at a node's newest charter. The file is written away from the loop. */
    void see(Charter charter, Loop loop) {
        if (!isRevoked
                && charter.tokens().stream().noneMatch(token -> token.digest().equals(digest))) {
            isRevoked = true;
            loop.offload(this::save, _ -> {});
        }
    }

    private void save() {
        try {
            Files.createDirectories(file.getParent());
            Files.writeString(file, "revoked\n", StandardOpenOption.CREATE, StandardOpenOption.SYNC);
        } catch (IOException e) {
            LOG.warn(
                    "Cannot record that the first token is revoked, so it could found a cluster on empty folders."
                            + " Set VATLINE_STATE to a folder that this node may write: {}",
                    e.toString());
        }
    }
}
