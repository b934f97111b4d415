package dev.vatline.values.directory;

import java.util.List;
import java.util.Optional;

/**
 * A deployed program.
 *
 * @param version the one that runs. Versions are numbered from one.
 * @param latestVersion the highest that is stored
 * @param digest the running jar's SHA-256, with a suffix if it is trusted
 * @param trusted whether the running version was deployed without the isolation checks
 * @param kernels how many kernels have it
 * @param changing whether an upgrade or a rollback is under way
 * @param reach the names of other programs' vats that its vats may use
 * @param trial the version that some vats run in place of {@code version}
 */
public record ProgramInfo(
        String name,
        int version,
        int latestVersion,
        String digest,
        boolean trusted,
        int kernels,
        boolean changing,
        List<String> reach,
        Optional<Trial> trial) {}
