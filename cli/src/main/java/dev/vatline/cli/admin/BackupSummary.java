package dev.vatline.cli.admin;

import dev.vatline.node.backup.Manifest;
import dev.vatline.node.charter.Origin;
import dev.vatline.node.diagnosis.Words;
import java.security.SecureRandom;
import java.util.List;

/**
 * What the commands say of a backup.
 *
 * @param restored the value of {@code cluster.restored} for one cluster that is founded from it
 * @param tokens those that the old cluster had, which are not restored
 */
record BackupSummary(
        String cluster, String started, int kernels, long rows, long bytes, String restored, List<Holder> tokens) {
    record Holder(String name, String holder) {}

    static BackupSummary of(Manifest manifest) {
        return of(manifest, manifest.origin().inAttempt(new SecureRandom().nextLong()));
    }

    static BackupSummary of(Manifest manifest, Origin origin) {
        return new BackupSummary(
                manifest.charter().map().cluster(),
                manifest.started().toString(),
                manifest.charter().map().liveKernels().size(),
                manifest.rows(),
                manifest.bytes(),
                origin.text(),
                manifest.charter().tokens().stream()
                        .map(token -> new Holder(token.name(), token.grant().holder()))
                        .toList());
    }

    String describe() {
        return "cluster %s as of %s: %d kernels, %d rows, %s"
                .formatted(cluster, started, kernels, rows, Words.size(bytes));
    }
}
