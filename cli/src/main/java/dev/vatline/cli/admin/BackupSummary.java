package dev.vatline.cli.admin;

import dev.vatline.node.backup.Manifest;
import dev.vatline.node.diagnosis.Words;
import java.util.List;

/**
 * What the commands say of a backup.
 *
 * @param tokens those that the old cluster had, which are not restored
 */
record BackupSummary(String cluster, String started, int kernels, long rows, long bytes, List<Holder> tokens) {
    record Holder(String name, String holder) {}

    static BackupSummary of(Manifest manifest) {
        return new BackupSummary(
                manifest.metadata().map().cluster(),
                manifest.started().toString(),
                manifest.metadata().map().liveKernels().size(),
                manifest.rows(),
                manifest.bytes(),
                manifest.metadata().tokens().stream()
                        .map(token -> new Holder(token.name(), token.grant().holder()))
                        .toList());
    }

    String describe() {
        return "cluster %s as of %s: %d kernels, %d rows, %s"
                .formatted(cluster, started, kernels, rows, Words.size(bytes));
    }
}
