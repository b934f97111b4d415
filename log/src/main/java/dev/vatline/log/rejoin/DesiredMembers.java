package dev.vatline.log.rejoin;

import dev.vatline.log.Replica;
import java.util.List;
import java.util.Set;

/** What a node has asked of its replica. It lasts across leaderships and openings of the disk. */
public final class DesiredMembers {
    private List<Integer> members = List.of();
    private List<Integer> leaving = List.of();
    private Set<Integer> removed = Set.of();
    private Set<Integer> present = Set.of();
    private List<String> regions = List.of();
    private int preferredLeader = Replica.NOBODY;
    private long mapVersion;
    private boolean mayFound = true;
    private boolean hasBegun;
    private boolean majorityMayFound;
    private boolean mayCommitInOneRegion;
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

    Set<Integer> present() {
        return present;
    }

    public void setPresent(Set<Integer> members) {
        present = Set.copyOf(members);
    }

    public void setRegions(List<String> regions) {
        this.regions = regions;
    }

    /** Whether two members are known to be in different regions. */
    public boolean areApart(int one, int other) {
        return Math.max(one, other) < regions.size() && !regions.get(one).equals(regions.get(other));
    }

    /** Whether some of these members are in different regions. */
    public boolean spanRegions(List<Integer> some) {
        for (int i = 1; i < some.size(); i++) {
            if (areApart(some.getFirst(), some.get(i))) {
                return true;
            }
        }
        return false;
    }

    /** Whether that is allowed, and one region is meant to have most of the members. */
    public boolean mayCommitInOneRegion() {
        return mayCommitInOneRegion && members.stream().anyMatch(member -> 2 * membersBeside(member) > members.size());
    }

    public void setMayCommitInOneRegion(boolean may) {
        mayCommitInOneRegion = may;
    }

    public boolean mayFound() {
        return mayFound && !hasBegun;
    }

    /** Whether the members are recent enough to include any that have history. */
    boolean areRecent() {
        return mayFound;
    }

    /** The group is known to have had entries, so members that have none have lost them. */
    public void begin() {
        hasBegun = true;
    }

    public void setMayFound(boolean mayFound) {
        this.mayFound = mayFound;
    }

    boolean majorityMayFound() {
        return majorityMayFound && mayFound();
    }

    /** Whether a witness outside the group says so. Its log may have entries all the same. */
    public boolean hasConfirmedNothing() {
        return majorityMayFound;
    }

    public void setMajorityMayFound(boolean may) {
        majorityMayFound = may;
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

    private long membersBeside(int member) {
        return members.stream().filter(other -> !areApart(member, other)).count();
    }
}
