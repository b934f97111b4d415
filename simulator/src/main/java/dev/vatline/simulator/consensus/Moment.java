package dev.vatline.simulator.consensus;

/** A step of an election, a move or running ahead. Each lasts a millisecond or so, and faults at random times almost never hit it. */
public enum Moment {
    VOTE_GRANTED,
    ELECTION_WON,
    HANDOVER,
    MEMBERS_CHANGED,
    SNAPSHOT_BEGUN,
    /** A kernel has sent to a neighbour before its batch has committed. */
    RAN_AHEAD,
    /** A new leader has said where an earlier term ended. */
    ROLLED_BACK
}
