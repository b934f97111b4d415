package dev.vatline.node.metadata;

import dev.vatline.base.Versions;
import dev.vatline.node.access.Denial;
import dev.vatline.node.access.Holders;
import dev.vatline.node.access.Token;
import dev.vatline.node.access.Tokens;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.runtime.Callers;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Topology;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Who this node is, and the newest metadata that it has. One loop changes it, and any thread may read it. */
public final class Self implements Topology {
    private static final String NO_SECRET = "certificate";

    public static final String ALONE =
            "this node has been cut off for a minute, so it cannot tell whether the token has been revoked";

    private record Known(
            ClusterMetadata metadata,
            int id,
            List<String> regions,
            List<Integer> shardKernels,
            Map<String, Token> tokensByDigest) {}

    private final String name;
    private volatile Known known;
    private volatile long savedVersion;
    private volatile @Nullable Token ownToken;
    private volatile @Nullable String oldDigest;
    private volatile boolean isPosting;
    private volatile boolean knowsTokens = true;
    private volatile boolean isAlone;
    private volatile List<Denial> denials = List.of();
    private volatile LongSupplier clock = () -> 0;
    private volatile IntToLongFunction defaultQuota = _ -> Long.MAX_VALUE;
    private volatile Consumer<MetadataChange> callersRequest = _ -> {};
    private volatile boolean areAllKeepersUp;
    private volatile long keepersEra;
    private volatile Optional<Long> keepersChallenge = Optional.empty();
    private volatile String configuredRegion = "";
    private Consumer<String> whenUnfit = _ -> {};

    public Self(String name, ClusterMetadata metadata) {
        this.name = name;
        known = know(name, metadata);
        savedVersion = metadata.version();
    }

    public String name() {
        return name;
    }

    /** This node's number, or {@link ClusterMap#NOBODY} until it has been added and once it has been removed. */
    public int id() {
        return known.id;
    }

    /** The region in this node's own configuration, or empty if it has none. */
    public String configuredRegion() {
        return configuredRegion;
    }

    /** Says when the map puts this node in another region, where its replicas would not survive what they should. */
    public synchronized void requireRegion(String region, Consumer<String> otherwise) {
        configuredRegion = region;
        whenUnfit = otherwise;
        agreesWith(metadata());
    }

    /** Whether the metadata has this node in the region of its configuration. If not, that is reported. */
    public synchronized boolean agreesWith(ClusterMetadata metadata) {
        Member member = metadata.map().named(name);
        if (member != null && !configuredRegion.isEmpty() && !member.region().equals(configuredRegion)) {
            cannotServe(("%1$s has the region %2$s in its configuration, but was added to the region %3$s. If the file"
                            + " is wrong, correct it. If not, run `vatline nodes drain %1$s` and add the machine under a new name")
                    .formatted(name, configuredRegion, member.region()));
            return false;
        }
        return true;
    }

    /** Has the process end, through the same listener as {@link #requireRegion}. */
    public synchronized void cannotServe(String reason) {
        whenUnfit.accept(reason);
    }

    public ClusterMetadata metadata() {
        return known.metadata;
    }

    public ClusterMap map() {
        return known.metadata.map();
    }

    /** The time that this takes can tell of a digest, but not of a secret. */
    public @Nullable Token token(String digest) {
        Token own = ownToken;
        if (own != null && own.digest().equals(digest)) {
            return own;
        }
        Token token = knowsTokens ? known.tokensByDigest.get(digest) : null;
        return token == null || hasExpired(token) || isDenied(digest) ? null : token;
    }

    /** Whether a token that {@linkplain Tokens#isOld is old} can still do more than make its replacement. */
    public boolean takesOldTokens() {
        return clusterVersion() < Versions.V6;
    }

    /** Whether its metadata has a token, even one that has expired or been denied. */
    public boolean listsToken(String digest) {
        return known.tokensByDigest.containsKey(digest);
    }

    public boolean hasExpired(Token token) {
        return token.expiryMillis() != Token.NEVER && token.expiryMillis() <= clock.getAsLong();
    }

    /** Gives it the cluster's time, for any thread to read. */
    public void setClock(LongSupplier nowMillis) {
        clock = nowMillis;
    }

    /** Like the keepers, it never gives up the last token that can administer and never expires. */
    public boolean isDenied(String digest) {
        if (denials.isEmpty()) {
            return false;
        }
        List<String> denied = denials.stream()
                .filter(denial -> listsToken(denial.byDigest()))
                .map(Denial::digest)
                .toList();
        int index = denied.indexOf(digest);
        return index >= 0 && !isLastAdministrator(digest, denied.subList(0, index));
    }

    private boolean isLastAdministrator(String digest, List<String> deniedEarlier) {
        return metadata().tokens().stream()
                .filter(Token::administersForEver)
                .map(Token::digest)
                .filter(each -> !deniedEarlier.contains(each))
                .toList()
                .equals(List.of(digest));
    }

    public void setDenials(Collection<Denial> all) {
        denials = List.copyOf(all);
    }

    /** Whether it has been cut off for so long that it may have missed a revocation. */
    public boolean isAlone() {
        return isAlone;
    }

    public void setAlone(boolean alone) {
        isAlone = alone;
    }

    public boolean isPosting() {
        return isPosting;
    }

    public void setPosting(boolean posting) {
        isPosting = posting;
    }

    /** What the workers of another member get for its certificate. No secret has its digest. */
    public @Nullable Token tokenOfNode(String node) {
        ClusterMap.Member member = map().named(node);
        Grant grant = grantOfNode(node);
        return member == null || member.standing() == ClusterMap.Standing.REMOVED
                ? null
                : new Token(node, NO_SECRET, grant);
    }

    public static Grant grantOfNode(String node) {
        return new Grant("node " + node, false, List.of(Grant.SERVE + "*"));
    }

    /** What has become of a token that was accepted. */
    public @Nullable Token presentFormOf(Token token) {
        return token.digest().equals(NO_SECRET) ? tokenOfNode(token.name()) : token(token.digest());
    }

    /** Whether it is that of this node's workers, or another's. */
    public boolean isOfNode(Token token) {
        return token.equals(ownToken) || token.digest().equals(NO_SECRET);
    }

    /** Adds a token for this process's own clients, which is in no metadata. */
    public void setOwnToken(Token token) {
        ownToken = token;
    }

    /** That of the first token, if its configuration is from a release up to 0.5.0. */
    public @Nullable String oldDigest() {
        return oldDigest;
    }

    public void setOldDigest(@Nullable String digest) {
        oldDigest = digest;
    }

    /** False while its metadata is only that of its configuration, which may list nodes that were removed long ago. */
    public boolean knowsTokens() {
        return knowsTokens;
    }

    public void setKnowsTokens(boolean knows) {
        knowsTokens = knows;
    }

    /** Whether the map's leader has answered this node's last check-in, and said that no keeper was absent. */
    public boolean areAllKeepersUp() {
        return areAllKeepersUp;
    }

    public void setAllKeepersUp(boolean areUp) {
        areAllKeepersUp = areUp;
    }

    /** Changes whenever the map answers after a silence or from another term, and so may have lost commits, or raises a doubt. */
    public long keepersEra() {
        return keepersEra;
    }

    public void setKeepersEra(long era) {
        keepersEra = era;
    }

    /** It is present while the map doubts the aborted batches of a kernel that this node holds. */
    public Optional<Long> keepersChallenge() {
        return keepersChallenge;
    }

    public void setKeepersChallenge(Optional<Long> challenge) {
        keepersChallenge = challenge;
    }

    /** The version of the metadata that it would have after a crash. */
    public long savedVersion() {
        return savedVersion;
    }

    public void saved(long version) {
        savedVersion = version;
    }

    public boolean wasRemoved() {
        return id() == ClusterMap.NOBODY && map().hasRemoved(name);
    }

    /** A node's name, also when its number is newer than this metadata. */
    public String nameOf(int node) {
        return map().nameOf(node);
    }

    @Override
    public long fingerprint() {
        return metadata().fingerprint();
    }

    @Override
    public boolean isRestored() {
        return metadata().restoredKernels() > 0;
    }

    @Override
    public int clusterVersion() {
        return metadata().clusterVersion();
    }

    @Override
    public int shards() {
        return map().directoryKernels();
    }

    @Override
    public List<String> regions() {
        return known.regions;
    }

    @Override
    public int kernelOfShard(int shard) {
        return known.shardKernels.get(shard);
    }

    @Override
    public boolean isAbandoned(int kernel) {
        return map().isAbandoned(kernel);
    }

    @Override
    public boolean isRepairing() {
        return !map().unrepaired().isEmpty();
    }

    @Override
    public int successorOf(int kernel) {
        return map().successorOf(kernel);
    }

    @Override
    public int destinationOf(int kernel) {
        return map().destinationOf(kernel);
    }

    @Override
    public List<Integer> kernelsApartFrom(int kernel) {
        return DistantKernels.of(map(), kernel);
    }

    @Override
    public List<String> pauses() {
        return metadata().paused();
    }

    @Override
    public long quotaBytes(String vat, int kernel) {
        return Quota.find(metadata().quotas(), vat).map(Quota::bytes).orElseGet(() -> defaultQuota.applyAsLong(kernel));
    }

    @Override
    public Callers callers() {
        return metadata().callers();
    }

    @Override
    public void askForCallers(Set<String> methods, boolean needsHolders) {
        callersRequest.accept(new MetadataChange.Callers(
                needsHolders ? Grant.ALL : List.of(),
                true,
                methods.stream().sorted().toList()));
    }

    @Override
    public long historyMillis() {
        return TimeUnit.DAYS.toMillis(metadata().historyDays());
    }

    public void setCallersRequest(Consumer<MetadataChange> request) {
        callersRequest = request;
    }

    /** Says what a vat that has no quota may save, given its kernel. */
    public void setDefaultQuota(IntToLongFunction bytes) {
        defaultQuota = bytes;
    }

    public void adopt(ClusterMetadata metadata) {
        known = know(name, metadata);
    }

    private static Known know(String name, ClusterMetadata metadata) {
        Member member = metadata.map().named(name);
        Holders holders = metadata.holders();
        return new Known(
                metadata,
                member == null ? ClusterMap.NOBODY : member.id(),
                metadata.map().kernels().stream().map(ReplicaSet::region).toList(),
                metadata.map().shardKernels(false),
                metadata.tokens().stream()
                        .filter(token -> !holders.suspend(token))
                        .collect(Collectors.toMap(Token::digest, token -> token, (first, _) -> first)));
    }
}
