package dev.vatline.node.load;

import java.util.List;

/** Tells a kernel's leader how much of its work to give to which kernels. It picks the vats itself. */
public record ShedOrder(int kernel, List<Portion> portions, String reason) {
    /** The work leaves evenly over this long. So a node that has just started compiles under a light load, and few calls meet a move. */
    public static final int SECONDS = 9;

    /** The same for a kernel that is behind, whose backlog grows meanwhile. */
    public static final int SECONDS_IF_BEHIND = 3;

    /**
     * What one other kernel should get, in thousandths of the work.
     *
     * @param most that it can take in one vat, and still be well below where the giver was
     */
    public record Portion(int to, int wanted, int most) {}
}
