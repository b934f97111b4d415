package dev.vatline.node.admin;

/**
 * How far a node has come in an upgrade.
 *
 * @param newest the last cluster version that its release has
 * @param migrated the version that all the kernels which it leads have reached
 */
public record VersionReport(int newest, int migrated) {
    VersionReport plus(VersionReport other) {
        return new VersionReport(newest, Math.min(migrated, other.migrated));
    }
}
