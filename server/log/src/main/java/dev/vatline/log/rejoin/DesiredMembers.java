package dev.vatline.log.rejoin;

import dev.vatline.log.Replica;
import dev.vatline.log.raft.Fitness;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** What a node has asked of its replica. It lasts across leaderships and openings of the disk. */
public final class DesiredMembers {
    private List<Integer> members = List.of();
    private List<Integer> leaving = List.of();
    private List<Integer> succession = List.of();
    private Set<Integer> removed = Set.of();
    private Set<Integer> present = Set.of();
    private List<String> regions = List.of();
    private List<String> zones = List.of();
    private int preferredLeader = Replica.NOBODY;
    private BooleanSupplier mayServe = () -> true;
    private BooleanSupplier takesAttendance = () -> false;
    private Supplier<Fitness> fitness = () -> Fitness.USUAL;
    private BooleanSupplier isBehind = () -> false;
    private BooleanSupplier hasSlack = () -> true;
    private long mapVersion;
    private long syncGapNanos;
    private boolean mayFound = true;
    private boolean hasBegun;
    private boolean majorityMayFound;
    private boolean mayCommitInOneRegion;
    private boolean mayBeLostWithRegion;
    private boolean isRetiring;

    /** The voters that the group should have, or none to leave it as it is. */
    public List<Integer> members() {
        return members;
    }

    /**
     * States which members should vote. Whenever the replica leads it works toward that, one safe step at a time: it
     * adds a learner, lets it catch up, promotes it and removes the others. A replica at the gate also asks these.
     */
    public void setMembers(List<Integer> members) {
        this.members = List.copyOf(members);
    }

    /** The version of the cluster's map that named them. */
    public long mapVersion() {
        return mapVersion;
    }

    /** States which version of the cluster's map the members come from. A leader that is behind changes no member. */
    public void setMapVersion(long version) {
        mapVersion = version;
    }

    public long syncGapNanos() {
        return syncGapNanos;
    }

    /** States how far apart a busy leader's syncs should at least be, while its voters are in several regions. */
    public void setSyncGapNanos(long nanos) {
        syncGapNanos = nanos;
    }

    List<Integer> leaving() {
        return leaving;
    }

    /** Names the members that the group is moving away from. They may still have its only history. */
    public void setLeaving(List<Integer> members) {
        leaving = List.copyOf(members);
    }

    Set<Integer> removed() {
        return removed;
    }

    /**
     * States which members have left every group by a change that has committed. The gate then does not wait for them as
     * former voters. This must not be newer than what {@link #setMembers} was given.
     */
    public void setRemoved(Set<Integer> members) {
        removed = Set.copyOf(members);
    }

    public Set<Integer> present() {
        return present;
    }

    /** Names the members that an operator has just reached. No override goes on unless this replica hears them all. */
    public void setPresent(Set<Integer> members) {
        present = Set.copyOf(members);
    }

    /** States each member's region, by its number. Where the voters span regions, so does every commit. */
    public void setRegions(List<String> regions) {
        this.regions = regions;
    }

    /** Whether two members are known to be in different regions. */
    public boolean areApart(int one, int other) {
        return Math.max(one, other) < regions.size() && !regions.get(one).equals(regions.get(other));
    }

    /** States each member's zone within its region, by its number. It is empty for one that has none. */
    public void setZones(List<String> zones) {
        this.zones = zones;
    }

    public boolean shareZone(int one, int other) {
        return Math.max(one, other) < zones.size()
                && !zones.get(one).isEmpty()
                && zones.get(one).equals(zones.get(other))
                && !areApart(one, other);
    }

    /** Whether one zone has most of these members. */
    public boolean areMostlyInOneZone(List<Integer> some) {
        return some.stream()
                .anyMatch(one ->
                        2 * some.stream().filter(other -> shareZone(one, other)).count() > some.size());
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

    /** Whether a majority in one region may commit, by this node's map. */
    public boolean mayCommitInOneRegion() {
        return mayBeLostWithRegion
                || (mayCommitInOneRegion
                        && members.stream().anyMatch(member -> 2 * membersBeside(member) > members.size()));
    }

    /** The same for a leader whose followers have heard of this map. One that it lacks may have promised a second region. */
    public boolean mayCommitInOneRegion(long newestMapVersion) {
        return mayCommitInOneRegion() && !(mayBeLostWithRegion && mapVersion < newestMapVersion);
    }

    /**
     * States that the map promises the group no second region. Any majority may then commit, once no follower elsewhere has kept
     * up for a second.
     */
    public void setMayBeLostWithRegion(boolean may) {
        mayBeLostWithRegion = may;
    }

    /**
     * States whether a region that is meant to have most of the members may commit alone, once no follower elsewhere has kept
     * up for a second. The leader must then ask {@link Leadership#hasCopyElsewhere} before it calls anything safe.
     */
    public void setMayCommitInOneRegion(boolean may) {
        mayCommitInOneRegion = may;
    }

    public boolean takesAttendance() {
        return takesAttendance.getAsBoolean();
    }

    /** States whether followers tell their leader of their restarts, which release 0.6.0 cannot read. */
    public void setTakesAttendance(BooleanSupplier takes) {
        takesAttendance = takes;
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

    /** Only for {@link Replica#setMayFound}, which also acts on it. */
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

    /**
     * States whether most of the founders may hold the first election without the rest. Only a witness outside the group can
     * allow that, by knowing that it has never confirmed anything.
     */
    public void setMajorityMayFound(boolean may) {
        majorityMayFound = may;
    }

    public int preferredLeader() {
        return preferredLeader;
    }

    /** Whenever the replica leads, it hands over to this member once that has kept up for a while. */
    public void setPreferredLeader(int member) {
        preferredLeader = member;
    }

    public List<Integer> succession() {
        return succession;
    }

    /** States who should lead, best first, if it is there and has all the log. It need not name every member. */
    public void setSuccession(List<Integer> members) {
        succession = List.copyOf(members);
    }

    /** A member's place in the succession. Those that it does not name share the last. */
    public int rankOf(int member) {
        int place = succession.indexOf(member);
        return place < 0 ? succession.size() : place;
    }

    public Fitness fitness() {
        return fitness.get();
    }

    public void setFitness(Supplier<Fitness> current) {
        fitness = current;
    }

    /** What it tells its leader. To one in another region, it is steady only if it also has the time to lead. */
    public Fitness offeredFitness(int self, int leader) {
        Fitness own = fitness();
        boolean isFar = leader != Replica.NOBODY && areApart(self, leader);
        return own == Fitness.STEADY && isFar && !hasSlack.getAsBoolean() ? Fitness.USUAL : own;
    }

    /** Whether it leads, and its work has long been waiting. */
    public boolean isBehind() {
        return isBehind.getAsBoolean();
    }

    public void setLoad(BooleanSupplier isBehind, BooleanSupplier hasSlack) {
        this.isBehind = isBehind;
        this.hasSlack = hasSlack;
    }

    /** Whether its node would use the leadership. If not, any fit voter is a better leader. */
    public boolean mayServe() {
        return mayServe.getAsBoolean();
    }

    public void setMayServe(BooleanSupplier current) {
        mayServe = current;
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
