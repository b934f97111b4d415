package dev.vatline.log.raft;

/** The way to a group's other replicas. */
public interface Peers {
    void send(int member, Message message);
}
