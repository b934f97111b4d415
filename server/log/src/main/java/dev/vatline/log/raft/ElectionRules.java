package dev.vatline.log.raft;

import dev.vatline.log.raft.Message.Election;
import java.util.List;

/** What the owner of a replica adds to Raft's rules for elections. All but {@link #survivors} can only withhold a vote. */
public interface ElectionRules {
    /** Is told of every election message, before Raft acts on it. */
    void heard(int member, Election message);

    boolean mayStand();

    /** Whether this replica may support a candidate whose log ends here. */
    boolean mayBack(LogPosition last);

    /** Of two candidates with equal logs, the one of the higher rank gives way. Nothing but time depends on their agreeing. */
    int rankOf(int member);

    /** Whether a majority is enough to win a poll, or a vote. */
    boolean mayWin(boolean isPoll);

    /**
     * Those whose votes, all together, will do in place of a majority. This replica is one of them, and if they elect it they
     * become the voters. It is empty unless an operator has said that the other voters are gone.
     */
    List<Integer> survivors();
}
