package dev.vatline.log.raft;

import dev.vatline.log.raft.Message.Election;
import java.util.List;

/** What the owner of a replica adds to Raft's rules for elections. All but {@link #standIns} can only withhold a vote. */
public interface ElectionRules {
    /** Is told of every election message, before Raft acts on it. */
    void heard(int member, Election message);

    boolean mayStand();

    /** Whether this replica may support a candidate whose log ends here. */
    boolean mayBack(LogPosition last);

    /** Whether a majority is enough to win a poll, or a vote. */
    boolean mayWin(boolean isPoll);

    /**
     * In a group of two voters, those whose vote will do in place of the other voter's. One that elects this replica
     * becomes the third voter. It is empty unless an operator has said that the other voter is gone.
     */
    List<Integer> standIns();
}
