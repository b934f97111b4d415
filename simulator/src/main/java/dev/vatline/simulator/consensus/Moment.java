package dev.vatline.simulator.consensus;

/** A step of an election or a move. Each lasts a millisecond or so, and faults at random times almost never hit it. */
public enum Moment {
    VOTE_GRANTED,
    ELECTION_WON,
    HANDOVER,
    MEMBERS_CHANGED,
    SNAPSHOT_BEGUN
}
