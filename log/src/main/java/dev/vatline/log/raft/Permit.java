package dev.vatline.log.raft;

/**
 * The keepers' record that one voter may be elected by its group's {@linkplain Members.Reserve reserve}. They keep the latest.
 *
 * @param since the index of the entry that made the reserve
 */
public record Permit(long since, int holder) {
    public static final Permit NONE = new Permit(0, 0);

    /** The one that stands when another is asked for. Each reserve gets only one. */
    public Permit orLater(Permit other) {
        return other.since > since ? other : this;
    }

    /** Whether another is this one, or would be given. */
    public boolean allows(Permit other) {
        return orLater(other).equals(other);
    }
}
