package dev.vatline.node.auditlog;

import dev.vatline.base.Decoder;
import dev.vatline.base.Encoder;
import dev.vatline.base.Rows;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.values.directory.AuditRetention;
import org.jspecify.annotations.Nullable;

/** The keepers' rows that say how far the audit log has been copied, to them and from them. */
record CopyMarks(Rows rows) {
    private static final byte SPACE = 22;

    /** The kernel that has the entries in one of the keepers' spaces before {@code next}. */
    record Sent(int kernel, AuditRetention.Key next) {}

    @Nullable
    Sent sent(byte space) {
        byte[] row = rows.get(sentKey(space));
        return row == null
                ? null
                : Decoder.whole(
                        row, in -> new Sent((int) in.number(), new AuditRetention.Key(in.number(), in.number())));
    }

    void setSent(byte space, Sent sent) {
        rows.put(
                sentKey(space),
                new Encoder()
                        .number(sent.kernel)
                        .number(sent.next.timeMillis())
                        .number(sent.next.id())
                        .finish());
    }

    /** The keepers have all of this host's entries from before this time, with their outcomes. */
    long wholeBeforeMillis(int host) {
        byte[] row = rows.get(keyOf(host));
        return row == null ? 0 : Decoder.whole(row, Decoder::number);
    }

    void setWholeBefore(int host, long millis) {
        rows.put(keyOf(host), new Encoder().number(millis).finish());
    }

    private static byte[] sentKey(byte space) {
        return new Encoder()
                .tag(SPACE)
                .number(ClusterMetadata.KEEPERS)
                .tag(space)
                .finish();
    }

    private static byte[] keyOf(int group) {
        return new Encoder().tag(SPACE).number(group).finish();
    }
}
