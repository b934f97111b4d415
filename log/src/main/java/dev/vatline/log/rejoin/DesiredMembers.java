package dev.vatline.log.rejoin;

import dev.vatline.log.Replica;
import java.util.List;
import java.util.Set;

/** What a node has asked of its replica. It lasts across leaderships and openings of the disk. */
public final class DesiredMembers {
    private List<Integer> members = List.of();
    private List<Integer> leaving = List.of();
    private Set<Integer> removed = Set.of();
    private int preferredLeader = Replica.NOBODY;
    private long mapVersion;
    private boolean mayFound = true;
    private boolean isRetiring;

    /** The voters that the group should have, or none to leave it as it is. */
    public List<Integer> members() {
        return members;
    }

    public void setMembers(List<Integer> members) {
        this.members = List.copyOf(members);
    }

    /** The version of the cluster's map that named them. */
    public long mapVersion() {
        return mapVersion;
    }

    public void setMapVersion(long version) {
        mapVersion = version;
    }

    List<Integer> leaving() {
        return leaving;
    }

    public void setLeaving(List<Integer> members) {
        leaving = List.copyOf(members);
    }

    Set<Integer> removed() {
        return removed;
    }

    public void setRemoved(Set<Integer> members) {
        removed = Set.copyOf(members);
    }

    public boolean mayFound() {
        return mayFound;
    }

    public void setMayFound(boolean mayFound) {
        this.mayFound = mayFound;
    }

    public int preferredLeader() {
        return preferredLeader;
    }

    public void setPreferredLeader(int member) {
        preferredLeader = member;
    }

    /** Whether the node is about to stop. */
    public boolean isRetiring() {
        return isRetiring;
    }

    public void retire() {
        isRetiring = true;
    }
}
