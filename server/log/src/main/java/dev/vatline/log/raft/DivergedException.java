package dev.vatline.log.raft;

/** A leader lacks what this replica has as committed. That takes an operator's override, or two forgetful disks. */
public final class DivergedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    DivergedException() {
        super("the group went on without entries that this replica had as committed");
    }
}
