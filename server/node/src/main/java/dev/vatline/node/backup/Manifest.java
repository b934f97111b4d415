package dev.vatline.node.backup;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.MalformedException;
import dev.vatline.base.Versions;
import dev.vatline.node.access.Tokens;
import dev.vatline.node.metadata.AuditEntries;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Origin;
import dev.vatline.node.migration.Migrations;
import dev.vatline.values.directory.AuditEntry;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;

/**
 * What a backup says of itself. It is written last, so a folder that has it is complete.
 *
 * @param started all that had committed by then is in the backup. An archive's cut has the time of its name, which is its end.
 * @param kernels by number
 * @param rowFormat the cluster's version, so any release that could serve the cluster can restore it
 * @param auditLog the keepers' part of it, from cluster version 5 on, unless 0.4.0's command made the backup. It is here since every keeper must be restored with the same rows.
 */
public record Manifest(
        long id,
        Instant started,
        ClusterMetadata metadata,
        List<KernelFile> kernels,
        int rowFormat,
        List<AuditEntry> auditLog) {
    private static final byte[] MAGIC = "vatline backup\n".getBytes(StandardCharsets.US_ASCII);
    private static final int FORMAT = 1;
    private static final int DIGEST_BYTES = 32;

    public Manifest(long id, Instant started, ClusterMetadata metadata, List<KernelFile> kernels) {
        this(id, started, metadata, kernels, metadata.clusterVersion(), List.of());
    }

    public Manifest at(Instant time) {
        return new Manifest(id, time, metadata, kernels, rowFormat, auditLog);
    }

    boolean needsMigration() {
        return rowFormat < Versions.OF_RELEASE.oldest();
    }

    public Origin origin() {
        return Origin.of(id, metadata.map(), rowFormat);
    }

    public long bytes() {
        return kernels.stream().mapToLong(KernelFile::bytes).sum();
    }

    public long rows() {
        return kernels.stream().mapToLong(KernelFile::rows).sum();
    }

    public byte[] encode() {
        Encoder out = new Encoder().raw(MAGIC, 0, MAGIC.length).number(FORMAT).number(rowFormat);
        out.number(id).number(started.toEpochMilli()).bytes(metadata.encode());
        out.list(kernels, KernelFile::write);
        if (rowFormat >= Versions.V5) {
            out.list(auditLog, AuditEntries::write);
        }
        byte[] body = out.finish();
        return ByteBuffer.allocate(body.length + DIGEST_BYTES)
                .put(body)
                .put(Tokens.sha256(body))
                .array();
    }

    /** The magic words, the two formats and the closing digest keep their places in every format. */
    public static Manifest decode(Path file, byte[] bytes) {
        if (bytes.length < MAGIC.length + DIGEST_BYTES
                || !Arrays.equals(bytes, 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
            throw new BackupException(file + " is damaged, or is not the manifest of a Vatline backup");
        }
        int end = bytes.length - DIGEST_BYTES;
        if (!Arrays.equals(Tokens.sha256(Arrays.copyOf(bytes, end)), Arrays.copyOfRange(bytes, end, bytes.length))) {
            throw new BackupException(file + " is damaged: its checksum is wrong");
        }
        try {
            return Decoder.whole(Arrays.copyOfRange(bytes, MAGIC.length, end), in -> {
                require(file, "is", in.number(), FORMAT);
                long rowFormat = in.number();
                require(file, "lists rows that are", rowFormat, Versions.OF_RELEASE.newest());
                return new Manifest(
                        in.number(),
                        Instant.ofEpochMilli(in.number()),
                        Migrations.readCharter(in.bytes()),
                        in.list(KernelFile::read),
                        (int) rowFormat,
                        in.remaining() > 0 ? in.list(AuditEntries::read) : List.of());
            });
        } catch (MalformedException e) {
            throw new BackupException(file + " cannot be understood: " + e.getMessage());
        }
    }

    private static void require(Path file, String subject, long format, int known) {
        if (format < 1 || format > known) {
            throw new BackupException(
                    "%s %s in format %d, and this release reads format %d".formatted(file, subject, format, known));
        }
    }
}
