package dev.vatline.values.directory;

import java.util.List;

/**
 * One change that an operator made to a cluster.
 *
 * @param who the holder of the token that asked for it
 * @param action such as {@code upgrade} or {@code token revoke}
 * @param subject the program, vat, token, node or kernel
 * @param outcome {@link #DONE}, {@link #STARTED} until its end is known, or {@code failed: } and the reason
 */
public record AuditEntry(long timeMillis, String who, String action, String subject, String detail, String outcome) {
    public static final String STARTED = "started";
    public static final String DONE = "done";

    /** The table in which each host keeps its entries. A key starts with the time. */
    public static final String TABLE = "auditLog";

    /** The table in which a host keeps copies of the keepers' entries. */
    public static final String COPIES_TABLE = "auditCopies";

    /** The name of a host's table of {@linkplain AuditRetention.Share shares}. */
    public static final String SHARES_TABLE = "auditShares";

    /** A hash of 32 bits, whatever its outcome. Others of the same time may share it. */
    public long number() {
        return Integer.toUnsignedLong(List.of(who, action, subject, detail).hashCode());
    }

    /** Of this and a later copy of the same entry, the one to keep. Copies travel by two ways, so the later may lack the outcome. */
    public AuditEntry updatedBy(AuditEntry copy) {
        return copy.outcome.equals(STARTED) ? this : copy;
    }

    public AuditEntry ending(String how) {
        return new AuditEntry(timeMillis, who, action, subject, detail, how);
    }
}
