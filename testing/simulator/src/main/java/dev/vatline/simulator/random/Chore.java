package dev.vatline.simulator.random;

/** What an operator does during a random run, at a random time among the faults. */
public enum Chore {
    /** Adds a node, which gets a kernel and some replicas. */
    ADD,
    /** Adds a node, and then drains a founder of its region. */
    DRAIN,
    /** Stops nodes cleanly, and starts them again. */
    STOP,
    /** Has the replicas of a node that is away for a second rebuilt elsewhere. */
    REBUILD,
    /**
     * Leaves a node dead for some seconds before the faults, and again after them. The second time, it restarts others and
     * may replace the dead one, and demands that every group then serves.
     */
    OUTLIVE,
    /** After the faults, moves a node's replicas to a new node, under partitions that come at the steps of each move. */
    MOVE,
    /** Revokes the token of a client that is connected. */
    REVOKE,
    /** Takes a backup. The programs then also go on in a cluster that is restored from it, and are judged there too. */
    BACK_UP,
    /** Surveys the kernels as if some had been abandoned, which must find nothing to repair. */
    SURVEY,
    /** Changes the placement, if the cluster can have either. */
    CONVERT,
    /** Loses nodes for good, and abandons their kernels. No chore that changes the nodes goes with it. */
    ABANDON,
    /** Around each loss, keeps moving, making and ending vats. Adds a node after the repairs, and may then lose another region. */
    GO_ON,
    /** Moves every vat from kernel to kernel, as often as it can. */
    MOVE_VATS,
    /** Puts most vats in one region and spares it most chance faults, so that its kernels run far ahead on each other. */
    GATHER,
    /** Suspends a node's virtual machine, or steps all clocks ahead in turn, and then asks every vat for the time. */
    DISTURB_CLOCKS,
    /** Runs {@link ServiceTraffic} beside the programs. */
    CALL_SERVICE,
    /** Runs {@link KeyedPosts} beside the programs. */
    POST_WITH_KEYS,
    /** Runs {@link EventTraffic} beside the programs. */
    EMIT,
    /** Raises the version of a cluster that began at the oldest one of this release. */
    RAISE,
    /** Gives a cluster with three replicas six. */
    GROW_TO_SIX,
    /** Lets the map have six replicas beside kernels of three, wherever the nodes allow that. */
    WIDEN_MAP,
    /** Takes the backup of {@link #BACK_UP} from an archive, whose store fails now and then. */
    ARCHIVE,
    /** Pauses some of the programs' vats, and resumes them after a while. */
    PAUSE,
    /** Runs {@link VersionTraffic} beside the programs. */
    UPGRADE,
    /** Runs {@link LaneTraffic} beside the programs. */
    BREAK_LANES,
    /** Runs {@link SharingTraffic} beside the programs. */
    SHARE,
    /** Runs {@link HotVats} beside the programs, and has the balancer act within seconds. */
    BALANCE,
    /** Gives connections a hard cap of a few messages. */
    CUT,
    /** Plays a {@link BystanderRun} after the programs. */
    STAND_BY,
    /** Adds a {@link Scarcity} to the faults. */
    RUN_SHORT
}
