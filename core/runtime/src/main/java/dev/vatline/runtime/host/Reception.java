package dev.vatline.runtime.host;

import dev.vatline.api.Cursor;
import dev.vatline.api.Directory;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.base.Versions;
import dev.vatline.runtime.Grant;
import dev.vatline.runtime.Role;
import dev.vatline.runtime.program.Jar;
import dev.vatline.runtime.service.Service;
import dev.vatline.runtime.service.ServiceProgram;
import dev.vatline.values.Packed;
import dev.vatline.values.Values;
import dev.vatline.values.directory.AuditEntry;
import dev.vatline.values.directory.DeployOptions;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.Move;
import dev.vatline.values.directory.Order;
import dev.vatline.values.directory.ProgramInfo;
import dev.vatline.values.directory.ProgramVersion;
import dev.vatline.values.directory.RoundProgress;
import dev.vatline.values.directory.RoundRequest;
import dev.vatline.values.directory.ShownNames;
import dev.vatline.values.directory.TrialRequest;
import dev.vatline.values.service.ServiceInfo;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.service.WorkerDesk;
import dev.vatline.values.topic.Story;
import dev.vatline.values.topic.TopicNames;
import dev.vatline.wire.Requester;
import dev.vatline.wire.Value;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;

/**
 * The part of a host that clients and vats call. It checks the caller's grant, and passes each request to its shard.
 *
 * @param changesSent has one row: how many requests to create or end a vat this host has passed on
 */
record Reception(
        Table<String, Installation> installed,
        Table<String, Long> changesSent,
        HostAuditLog auditLog,
        ShownReferences shown,
        Tickets tickets,
        Shard ownShard,
        KeyedCalls ownKeys,
        Hosts hosts)
        implements FrontDesk, Calls.OfReception, Steps.OfReception {
    private static final int MOST_VATS_LISTED = 1000;
    private static final int LONGEST_LANE_CHARS = 200;

    @Override
    public Remote lookup(String name, String caller) {
        requireLookup(name);
        return names().find(name, reachOf(caller));
    }

    @Override
    public Remote lookupUnordered(String name) {
        requireLookup(name);
        return NameRequests.findUnordered(name, hosts);
    }

    @Override
    public Remote service(String name, String lane, String caller) {
        if (lane == null || lane.length() > LONGEST_LANE_CHARS) {
            throw new Refusals.BadName("a lane's name has up to " + LONGEST_LANE_CHARS + " characters");
        }
        requireLookup(name);
        return names().findLane(name, lane, reachOf(caller));
    }

    private void requireLookup(String name) {
        Refusals.checkName("vat", name);
        if (!mayLookUp(name)) {
            throw new Refusals.NotAllowed("this token may not look up " + name);
        }
    }

    @Override
    public Promise<Void> createService(String name, ServicePolicy policy, Optional<String> region) {
        require(Role.ADMINISTER, "create services");
        Refusals.checkName("service", name);
        var added = names().addService(ServiceProgram.order(name, policy, region, hosts.scope()));
        return audited("service create", name, policy.describe(), added, HostSteps::auditEnd);
    }

    @Override
    public Promise<Void> configureService(String name, ServicePolicy policy) {
        require(Role.ADMINISTER, "change services");
        return audited(
                "service set", name, policy.describe(), findUnpaused(name).configure(policy), HostSteps::auditEnd);
    }

    @Override
    public Promise<ServiceInfo> describeService(String name) {
        require(Role.OBSERVE, "list services");
        return findUnpaused(name).describe();
    }

    /** A paused service takes no turn, so an operator's request would wait unanswered until the resume. */
    private Service findUnpaused(String name) {
        if (hosts.topology().isPaused(name)) {
            throw new Refusals.ServicePaused(name);
        }
        return findService(name);
    }

    @Override
    public Promise<List<String>> services() {
        require(Role.OBSERVE, "list services");
        var parts = hosts.askEveryShard(Host::listServicesOfShard);
        return hosts.after(parts).joinNotes(parts);
    }

    @Override
    public Promise<List<Promise<List<String>>>> servicesByKernel() {
        require(Role.OBSERVE, "list services");
        return Promise.of(hosts.askEveryShard(Host::listServicesOfShard));
    }

    @Override
    public WorkerDesk joinService(String name) {
        Refusals.checkName("service", name);
        if (!Objects.requireNonNull(hosts.grant()).mayServe(name)) {
            throw new Refusals.NotAllowed(
                    "this token may not serve " + name + ": that needs the name " + Grant.SERVE + name);
        }
        return hosts.programs()
                .services
                .busyHere(name, hosts.scope())
                .orElseGet(() -> findService(name))
                .join();
    }

    @Override
    public Promise<Void> changeSubscriber(String topic, String subscriber, boolean isWanted) {
        require(Role.ADMINISTER, "change subscribers");
        requireVersionSix("topics");
        TopicNames.check(topic);
        Refusals.checkName("subscriber", subscriber);
        var changed = hosts.shardOf(topic).setSubscription(topic, subscriber, isWanted);
        return audited(isWanted ? "subscribe" : "unsubscribe", topic, subscriber, changed, HostSteps::auditEnd);
    }

    @Override
    public Promise<List<Promise<List<Subscription>>>> subscriptions() {
        require(Role.OBSERVE, "list subscribers");
        requireVersionSix("topics");
        return Promise.of(hosts.askEveryShard(Host::listSubscriptionsOfShard));
    }

    @Override
    public Promise<Story> history(String key, Optional<Cursor> rest) {
        require(Role.HISTORY, "read histories");
        requireVersionSix("histories");
        String counted = Requester.Story.shorten(key);
        return hosts.shardOf(counted).readStory(counted, rest);
    }

    @Override
    public Promise<Void> openRound(RoundRequest request) {
        Host shard = shardOfRound(request.name(), Role.DEPLOY);
        Refusals.checkPatterns(List.of(request.vats()));
        Grant grant = hosts.grant();
        if (request.message().isPresent() && grant != null && !grant.mayLookUpAll(request.vats())) {
            throw new Refusals.NotAllowed("this token may not look up " + request.vats());
        }
        if (grant != null) {
            request.message().ifPresent(message -> requireMethod(message, grant));
        }
        if (request.fingerprint().length() > KeyedCalls.KEY_CHARS) {
            throw new Refusal("a fingerprint has up to " + KeyedCalls.KEY_CHARS + " characters");
        }
        String what = request.message()
                .map(it -> Values.quote(Values.methodOf(it.unpack(hosts.scope()))))
                .orElse("migrations");
        return audited(
                "each",
                request.vats(),
                what + ", as " + request.name(),
                shard.openOwnRound(request),
                HostSteps::auditEnd);
    }

    @Override
    public Promise<RoundProgress> advanceRound(String name, int count) {
        Host shard = shardOfRound(name, Role.DEPLOY);
        if (count < 0 || count > RoundRequest.MOST_AT_ONCE) {
            throw new Refusal("a round goes on by up to " + RoundRequest.MOST_AT_ONCE + " vats at once, not " + count);
        }
        return shard.advanceOwnRound(name, count);
    }

    @Override
    public Promise<List<RoundProgress.Straggler>> stragglers(String round, String after) {
        return shardOfRound(round, Role.OBSERVE).stragglersOfOwnRound(round, after);
    }

    @Override
    public Promise<List<Promise<List<RoundProgress>>>> rounds() {
        require(Role.OBSERVE, "list rounds");
        requireVersionSix("rounds");
        return Promise.of(hosts.askEveryShard(Host::listRoundsOfShard));
    }

    private Host shardOfRound(String name, Role role) {
        require(role, "use rounds");
        requireVersionSix("rounds");
        Refusals.checkName("round", name);
        return hosts.shardOf(name);
    }

    private void requireVersionSix(String feature) {
        if (hosts.topology().clusterVersion() < Versions.V6) {
            throw new Refusal(feature + " need cluster version 6: see `vatline cluster-version`");
        }
    }

    private Service findService(String name) {
        Refusals.checkName("service", name);
        return hosts.awaitShardOf(name).findService(name);
    }

    @Override
    public Remote create(Order order, boolean mayExist, String caller) {
        require(Role.DEPLOY, "create vats");
        Refusals.checkName("vat", order.name());
        order.beside().ifPresent(neighbour -> Refusals.checkName("vat", neighbour));
        if (!order.program().isEmpty()) {
            Refusals.checkName("program", order.program());
        }
        if (!mayLookUp(order.name())) {
            throw new Refusals.NotAllowed("this token may not look up " + order.name() + ", so it may not create it");
        }
        countChange();
        // Asked from here, it keeps its place among this caller's other requests about the neighbour.
        Optional<Promise<Integer>> beside = order.beside().map(names()::locate);
        boolean isAdopted = (hosts.grant() != null || !caller.isEmpty())
                && order.program().isEmpty()
                && !hosts.programs().hasClassPath();
        return names().register(order, mayExist, reachOf(caller), beside, isAdopted);
    }

    @Override
    public Promise<List<Directory.Entry>> list(String prefix, String after, int limit, String caller) {
        require(Role.OBSERVE, "list vats");
        if (limit < 1 || limit > MOST_VATS_LISTED) {
            throw new Refusal("a list has from 1 to " + MOST_VATS_LISTED + " vats, not " + limit);
        }
        return askShards(
                PageOfNames.of(prefix, after, limit, reachOf(caller), hosts.largestShareOfNames(), changeCount()));
    }

    @Override
    public Promise<Void> end(String name, String caller) {
        require(Role.ADMINISTER, "end vats");
        Refusals.checkName("vat", name);
        countChange();
        return audited("end", name, "", names().unregister(name, reachOf(caller)), HostSteps::auditEnd);
    }

    @Override
    public Promise<Directory.Entry> move(Move move) {
        require(Role.OPERATE, "move vats");
        Refusals.checkName("vat", move.name());
        String detail = move.kernel().map(kernel -> "to kernel " + kernel).orElse("")
                + move.region().map(region -> "to " + Values.quote(region)).orElse("")
                + (move.authority() == Move.Authority.FORCED ? ", forced" : "");
        var moved = hosts.awaitShardOf(move.name()).relocate(move, Reach.UNLIMITED);
        return audited("move", move.name(), detail, moved, HostSteps::auditMove);
    }

    @Override
    public void rebalance(String name, int kernel) {
        hosts.after(move(Move.to(name, kernel, Move.Authority.BALANCING))).rebalanced();
    }

    @Override
    public void rebalanced() {}

    @Override
    public void audit(String who, String action, String subject, String detail) {
        var entry = new AuditEntry(hosts.now().toEpochMilli(), who, action, subject, detail, AuditEntry.DONE);
        var _ = auditLog.add(entry, hosts.uniqueId());
    }

    @Override
    public Promise<Integer> claimSession(String name) {
        Refusals.checkName("session", name);
        return hosts.awaitShardOf(name).holdSession(holder(), name, hosts.ownKernel());
    }

    @Override
    public Promise<Map<String, Long>> keepShown(Map<String, Remote> references) {
        return shown.keepAtShards(holder(), List.of(references));
    }

    @Override
    public Promise<Void> allKept(List<Promise<Void>> parts) {
        parts.forEach(Promise::get);
        return Promise.done();
    }

    @Override
    public Remote shown(String name) {
        Refusals.checkName("reference", name);
        return hosts.shardOf(ShownNames.withoutMark(name)).findShown(new ShownReferences.Key(holder(), name));
    }

    @Override
    public Promise<Long> nowMillis() {
        return Promise.of(hosts.now().toEpochMilli());
    }

    @Override
    public Promise<List<Ticket>> newTickets(int count) {
        return tickets.issue(holder(), count);
    }

    @Override
    public Promise<List<Boolean>> useTickets(int kernel, List<Ticket> used) {
        boolean isOther = kernel != hosts.ownKernel()
                && kernel >= 0
                && kernel < hosts.topology().regions().size();
        return (isOther ? hosts.at(kernel) : tickets).takeTickets(holder(), used);
    }

    @Override
    public Promise<Keyed> callOnce(String key, String fingerprint, String vat, List<Packed> messages) {
        KeyedCalls.Key own = own(key);
        if (!mayReach(new Post(key, fingerprint, vat, messages), Objects.requireNonNull(hosts.grant()))) {
            return hosts.shardOf(own).refuseKey(own, vat);
        }
        Calls.OfKeyedCalls keys = hosts.has(own) ? ownKeys : hosts.shardOf(own);
        return keys.callVatUnlessKnown(own, fingerprint, vat, messages);
    }

    @Override
    public Promise<List<Reply>> postOnce(List<Post> posts) {
        Grant grant = Objects.requireNonNull(hosts.grant(), "only a client can ask this");
        List<PostReplies.Checked> checked =
                posts.stream().map(post -> check(post, grant)).toList();
        if (posts.size() > MOST_POSTS
                || checked.stream()
                                .mapToInt(post -> post.key().shard(hosts.topology()))
                                .distinct()
                                .count()
                        != 1) {
            throw new IllegalArgumentException("send from 1 to " + MOST_POSTS + " posts, with keys of one shard");
        }
        KeyedCalls.Key key = checked.getFirst().key();
        Calls.OfPostReplies home = hosts.has(key) ? new PostReplies(ownKeys, hosts) : hosts.shardOf(key);
        return home.startPosts(checked);
    }

    private PostReplies.Checked check(Post post, Grant grant) {
        var key = KeyedCalls.Key.of(grant, post.key(), hosts.topology());
        try {
            return new PostReplies.Checked(key, post, mayReach(post, grant), Optional.empty());
        } catch (Refusal refusal) {
            return new PostReplies.Checked(key, post, false, Optional.of(hosts.failureOf(refusal)));
        }
    }

    /** Whether the token may look the vat up. It throws what every attempt would be refused with. */
    private static boolean mayReach(Post post, Grant grant) {
        if (post.key().length() > KeyedCalls.KEY_CHARS
                || post.fingerprint().length() > KeyedCalls.KEY_CHARS
                || post.messages().isEmpty()) {
            throw new Refusal(
                    "a keyed call needs a message, and a key of up to " + KeyedCalls.KEY_CHARS + " characters");
        }
        Refusals.checkName("vat", post.vat());
        if (!grant.mayLookUp(post.vat())) {
            return false;
        }
        post.messages().forEach(message -> requireMethod(message, grant));
        return true;
    }

    private static void requireMethod(Packed message, Grant grant) {
        String objection = grant.objectionTo(new Value(message.bytes(), new long[0]));
        if (objection != null) {
            throw new Refusals.NotAllowed(objection);
        }
    }

    @Override
    public Promise<Optional<Keyed>> resultsOfKey(String key) {
        return hosts.shardOf(own(key)).findKey(own(key));
    }

    @Override
    public Promise<Boolean> mayHaveUsed(String key) {
        return hosts.shardOf(own(key)).mayHaveHad(own(key));
    }

    @Override
    public Promise<Boolean> hasEndedUnknown(String key, String failureType) {
        return hosts.shardOf(own(key)).keepsUnknown(own(key), failureType);
    }

    @Override
    public void failureShown(String key) {
        hosts.shardOf(own(key)).noteFailureShown(own(key));
    }

    @Override
    public Promise<ProgramInfo> deploy(String program, byte[] jar, Intent intent, Optional<List<String>> reach) {
        return deployWith(program, jar, intent, reach, DeployOptions.NONE);
    }

    @Override
    public Promise<ProgramInfo> deployWith(
            String program, byte[] jar, Intent intent, Optional<List<String>> reach, DeployOptions options) {
        require(Role.DEPLOY, "deploy programs");
        requireRightsFor(options);
        Refusals.checkName("program", program);
        if (options.adopts() && reach.isPresent()) {
            throw new Refusal(
                    "adopted vats reach every vat, as they did on the class path: narrow that in a second deploy");
        }
        String detail = describe(jar, intent, options)
                + reach.map(names -> ", reaching " + names).orElse("");
        var released = hosts.shardOf(program).release(program, jar, intent, reach, Optional.of(options));
        return audited(
                intent == Intent.DEPLOY ? "deploy" : "upgrade", program, detail, released, HostSteps::auditProgram);
    }

    @Override
    public Promise<ProgramInfo> upgradeOnly(String program, byte[] jar, TrialRequest request) {
        require(Role.DEPLOY, "deploy programs");
        requireRightsFor(request.options());
        requireVersionSix("upgrades of only some vats");
        Refusals.checkName("program", program);
        Refusals.checkPatterns(request.vats());
        if (request.intent() == Intent.DEPLOY || request.options().adopts()) {
            throw new Refusal("only an upgrade can be for some of a program's vats");
        }
        var released = hosts.shardOf(program).releaseTrial(program, jar, request);
        String detail = describe(jar, request.intent(), request.options()) + ", only " + request.vats();
        return request.onlyChecks() ? released : audited("upgrade", program, detail, released, HostSteps::auditProgram);
    }

    private static String describe(byte[] jar, Intent intent, DeployOptions options) {
        return "sha256 " + Jar.digest(jar) + (intent == Intent.UPGRADE_WITH_REMOVALS ? ", with removals" : "")
                + options.describe();
    }

    @Override
    public Promise<Void> check(String program, byte[] jar, Intent intent, Optional<DeployOptions> options) {
        require(Role.DEPLOY, "check programs");
        options.ifPresent(this::requireRightsFor);
        Refusals.checkName("program", program);
        return hosts.shardOf(program).checkRelease(program, jar, intent, options);
    }

    @Override
    public Promise<ProgramInfo> rollBack(String program, Optional<Integer> version) {
        require(Role.DEPLOY, "roll programs back");
        Refusals.checkName("program", program);
        String detail = version.map(number -> "to version " + number).orElse("");
        Host shard = hosts.shardOf(program);
        var reverted = may(Role.ADMINISTER) ? shard.revert(program, version) : shard.revertToIsolated(program, version);
        return audited("rollback", program, detail, reverted, HostSteps::auditProgram);
    }

    @Override
    public Promise<ProgramInfo> rollBackParking(String program, Optional<Integer> version) {
        require(Role.DEPLOY, "roll programs back");
        Refusals.checkName("program", program);
        if (hosts.topology().clusterVersion() < Versions.V6) {
            throw new Refusals.UpgradeRefused("--park needs cluster version 6, since release 0.5.0 would not park");
        }
        String detail = version.map(number -> "to version " + number + ", ").orElse("") + "parking";
        var reverted = hosts.shardOf(program).revertParking(program, version, may(Role.ADMINISTER));
        return audited("rollback", program, detail, reverted, HostSteps::auditProgram);
    }

    @Override
    public Promise<List<ProgramInfo>> programs() {
        require(Role.OBSERVE, "list programs");
        var parts = hosts.askEveryShard(Host::listProgramsOfShard);
        return hosts.after(parts).mergePrograms(parts);
    }

    @Override
    public Promise<List<ProgramVersion>> versions(String program) {
        require(Role.OBSERVE, "list programs");
        Refusals.checkName("program", program);
        return hosts.shardOf(program).listVersions(program);
    }

    @Override
    public Promise<Void> prune(String program, int keep) {
        require(Role.DEPLOY, "drop versions of programs");
        Refusals.checkName("program", program);
        if (keep < 1) {
            throw new Refusal("keep at least one version");
        }
        var pruned = hosts.shardOf(program).pruneVersions(program, keep);
        return audited("versions", program, "keep " + keep, pruned, HostSteps::auditEnd);
    }

    @Override
    public Promise<List<String>> relist(List<Integer> heirs) {
        require(Role.ADMINISTER, "abandon kernels");
        if (heirs.size() != hosts.topology().shards()) {
            throw new Refusal("the directory has " + hosts.topology().shards() + " shards, not " + heirs.size());
        }
        return Relisting.everywhere(heirs, hosts);
    }

    @Override
    public Promise<Void> holdLostKeys(boolean isHeld) {
        return holdEverywhere(host -> host.holdOwnLostKeys(isHeld));
    }

    @Override
    public Promise<Void> holdLostSessions(boolean isHeld) {
        return holdEverywhere(host -> host.holdOwnLostSessions(isHeld));
    }

    private Promise<Void> holdEverywhere(Function<Host, Promise<Void>> hold) {
        require(Role.ADMINISTER, "abandon kernels");
        // The heirs of lost shards are not shards yet.
        var parts = hosts.askEveryKernel(hold);
        return hosts.after(parts).allKept(parts);
    }

    @Override
    public Promise<Void> forgetLostKeys() {
        require(Role.ADMINISTER, "abandon kernels");
        var parts = hosts.askEveryShard(Host::forgetLostKeysOfShard);
        return audited("abandon", "", "forget keys", hosts.after(parts).allKept(parts), HostSteps::auditEnd);
    }

    @Override
    public Promise<List<Directory.Entry>> mergeEntries(List<Promise<List<Directory.Entry>>> parts, PageOfNames page) {
        List<Directory.Entry> entries =
                page.merge(parts.stream().map(Promise::get).toList());
        if (entries == null && changeCount() != page.changesSent()) {
            throw new Refusals.ListOvertaken();
        }
        return entries == null ? askShards(page.wider()) : Promise.of(entries);
    }

    @Override
    public Promise<List<ProgramInfo>> mergePrograms(List<Promise<List<ProgramInfo>>> parts) {
        return Promise.of(parts.stream()
                .flatMap(part -> part.get().stream())
                .sorted(Comparator.comparing(ProgramInfo::name))
                .toList());
    }

    /** What vats and the balancer ask for is not an operator's doing, and is left out. */
    private <T> Promise<T> audited(
            String action, String subject, String detail, Promise<T> result, AuditOutcomes.Step<T> step) {
        if (hosts.grant() == null) {
            return result;
        }
        var entry = new AuditEntry(hosts.now().toEpochMilli(), holder(), action, subject, detail, AuditEntry.STARTED);
        return step.save(hosts.after(result), auditLog.addOrRefuse(entry, hosts.uniqueId()), result);
    }

    private Promise<List<Directory.Entry>> askShards(PageOfNames page) {
        var parts =
                hosts.askEveryShard(shard -> shard.listShard(page.prefix(), page.after(), page.share(), page.reach()));
        return hosts.after(parts).mergeEntries(parts, page);
    }

    private NameRequests names() {
        return NameRequests.of(hosts);
    }

    private Reach reachOf(String caller) {
        Installation installation = caller.isEmpty() ? null : installed.get(caller);
        return new Reach(caller, installation == null ? List.of() : installation.reach());
    }

    private void countChange() {
        changesSent.put("", changeCount() + 1);
    }

    private long changeCount() {
        return changesSent.getOrDefault("", 0L);
    }

    private KeyedCalls.Key own(String key) {
        return KeyedCalls.Key.of(
                Objects.requireNonNull(hosts.grant(), "only a client can ask this"), key, hosts.topology());
    }

    private String holder() {
        return Objects.requireNonNull(hosts.grant(), "only a client can ask this")
                .holder();
    }

    private boolean mayLookUp(String vat) {
        Grant grant = hosts.grant();
        return grant == null || grant.mayLookUp(vat);
    }

    /** Even checking a trusted jar runs its code, with all the rights of the node's process. */
    private void requireRightsFor(DeployOptions options) {
        if (options.trusted()) {
            require(Role.ADMINISTER, "deploy trusted programs");
        }
    }

    private boolean may(Role role) {
        Grant grant = hosts.grant();
        return grant == null || grant.may(role);
    }

    private void require(Role role, String what) {
        if (!may(role)) {
            throw new Refusals.NotAllowed("this token may not " + what + ": that needs the right to " + role);
        }
    }
}
