package dev.vatline.node;

import static dev.vatline.node.admin.AdminReply.Unavailable.NOT_A_MEMBER;
import static dev.vatline.node.admin.AdminReply.Unavailable.NOT_HERE;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.examine.Query;
import dev.vatline.log.Leadership;
import dev.vatline.log.LogTail;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRouter;
import dev.vatline.node.admin.LogFilter;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.PagedAnswer;
import dev.vatline.node.archive.ArchiveNote;
import dev.vatline.node.archive.LogRequests;
import dev.vatline.node.auditlog.AuditCopier;
import dev.vatline.node.auditlog.DecisionCopier;
import dev.vatline.node.auditlog.KernelChanges;
import dev.vatline.node.auditlog.OverrideEntries;
import dev.vatline.node.backup.CutKeeper;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.map.Denials;
import dev.vatline.node.map.MapLeader;
import dev.vatline.node.metadata.ClusterId;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.replica.ReplicaHost;
import dev.vatline.node.telemetry.TraceId;
import dev.vatline.node.telemetry.TraceSpan;
import dev.vatline.node.telemetry.Tracer;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.runtime.logging.VatLog;
import dev.vatline.values.directory.AuditEntry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** Does this node's part of an operator's request. It is called on the first loop, and may reply on any. */
record AdminHandler(
        Self self,
        Shards shards,
        AdminRouter router,
        OverrideEntries overrides,
        DecisionCopier decisions,
        Denials denials,
        ArchiveNote archived,
        LoadMonitor load,
        VatLog vatLog,
        Consumer<Consumer<NodeReport>> reports) {
    private static final int SAMPLED_REQUESTS = 10;

    /** Takes a request from a client. A step of a backup is for this node itself, and any other is passed on. */
    void takeFromClient(AdminRequest request, String who, Consumer<AdminReply> reply) {
        if (request instanceof AdminRequest.Copy
                || request instanceof AdminRequest.ResumeCopy
                || request instanceof AdminRequest.OfArchiver) {
            answer(request, answer -> shards.first().loop.execute(() -> reply.accept(answer)));
        } else {
            router.handle(request, who, reply);
        }
    }

    void answer(AdminRequest request, Consumer<AdminReply> reply) {
        switch (request) {
            case AdminRequest.Status _ ->
                reports.accept(report -> reply.accept(
                        report.node() == ClusterMap.NOBODY ? NOT_A_MEMBER : new AdminReply.Report(report)));
            case AdminRequest.Signed(String who, AdminRequest.Change change) -> make(change, who, reply);
            case AdminRequest.Examine(int kernel, Query query) ->
                withDriver(kernel, reply, driver -> PagedAnswer.start(driver, shards.of(kernel).loop, query, reply));
            case AdminRequest.KeepEntry(AuditEntry entry) -> withKeeper(reply, keeper -> keeper.keep(entry, reply));
            case AdminRequest.ReadEntries from -> withKeeper(reply, keeper -> keeper.readEntries(from, reply));
            case AdminRequest.KeepCopies batch ->
                withKeeper(reply, keeper -> keeper.copies().keep(batch, reply));
            case AdminRequest.ReadCopies from ->
                withKeeper(reply, keeper -> keeper.copies().read(from, reply));
            case AdminRequest.KeepMapEntries(int kernel, List<AuditEntry> entries) ->
                change(
                        kernel,
                        leader -> AuditCopier.offer(leader, entries),
                        "it has yet to store earlier copies",
                        reply);
            case AdminRequest.Copy copy -> copy(copy, reply);
            case AdminRequest.ListTokens _ -> reply.accept(denials.unrevoked());
            case AdminRequest.Deny deny -> denials.add(deny, reply);
            case AdminRequest.Scan scan -> scan(scan, reply);
            case AdminRequest.ResumeCopy copy -> withCuts(copy.kernel(), reply, cuts -> cuts.take(copy, reply));
            case AdminRequest.ReadLog read ->
                withTail(
                        read.kernel(),
                        tail -> LogRequests.answer(read, tail, !load.disk().isNearlyFull()),
                        reply);
            case AdminRequest.FindMark find -> withTail(find.kernel(), tail -> LogRequests.answer(find, tail), reply);
            case AdminRequest.Archived(Optional<Long> cutMillis) -> archived.take(cutMillis, reply);
            case AdminRequest.ResumeScan scan -> resume(scan, reply);
            case AdminRequest.Collect(int kernel, long[] objects) ->
                count(kernel, leader -> leader.collect(objects), reply);
            case AdminRequest.ReadCharter _ ->
                withKeeper(
                        reply, keeper -> keeper.confirm(metadata -> reply.accept(new AdminReply.Chartered(metadata))));
            case AdminRequest.ListTraces _ ->
                spans(request, List.of(), tracer -> tracer.requests(AdminReply.Spans.MAX_REQUESTS), reply);
            case AdminRequest.ReadTrace read ->
                spans(
                        request,
                        List.of(read.trace()),
                        tracer -> tracer.spansOf(read.trace(), AdminReply.Spans.MAX_OF_TRACE),
                        reply);
            case AdminRequest.OutlineTraces outline ->
                spans(request, outline.traces(), tracer -> tracer.outlines(outline.traces()), reply);
            case AdminRequest.ReadLogs(LogFilter filter) -> reply.accept(filter.read(vatLog));
            case AdminRequest.Sample _ -> {
                shards.tell(shard -> shard.tracer.sampleNext(SAMPLED_REQUESTS));
                reply.accept(new AdminReply.Done());
            }
            case AdminRequest.Sound sound -> router.sound(sound.to(), reply);
            case AdminRequest.Echo _ -> reply.accept(new AdminReply.Done());
            case AdminRequest.MayFound _ -> reply.accept(mayFound());
            case AdminRequest.PermitFounding _ -> permitFounding(reply);
            case AdminRequest.Found _, AdminRequest.Amend _, AdminRequest.Change _ -> reply.accept(NOT_HERE);
        }
    }

    private void make(AdminRequest.Change change, String who, Consumer<AdminReply> reply) {
        switch (change) {
            case AdminRequest.Decide decide -> decide(decide, who, reply);
            case AdminRequest.Break order ->
                audited(order.kernel(), leader -> new KernelChanges(leader, who).breakPromise(order), reply);
            case AdminRequest.MakeRepairs order -> repair(order, who, reply);
            case AdminRequest.OverrideGate order -> overrideGate(order, who, reply);
            case AdminRequest.Propose proposal -> amend(proposal, who, reply);
        }
    }

    private void spans(
            AdminRequest request,
            List<TraceId> traces,
            Function<Tracer, List<TraceSpan>> find,
            Consumer<AdminReply> reply) {
        int node = self.id();
        if (node == ClusterMap.NOBODY) {
            reply.accept(NOT_A_MEMBER);
            return;
        }
        shards.<AdminReply>ask(
                (shard, done) -> done.accept(new AdminReply.Spans(
                        find.apply(shard.tracer),
                        List.of(new AdminReply.Spans.Memory(node, shard.tracer.wholeSinceMicros())),
                        Optional.of(shard.tracer.balancesOf(traces)))),
                parts -> reply.accept(AdminReply.Spans.merge(request, parts)));
    }

    private void decide(AdminRequest.Decide request, String who, Consumer<AdminReply> reply) {
        if (request.ids().length > AdminRequest.Decide.MOST_IDS) {
            reply.accept(new AdminReply.Refused("a request can name at most " + AdminRequest.Decide.MOST_IDS + " ids"));
            return;
        }
        audited(request.kernel(), leader -> new KernelChanges(leader, who).decide(request), reply);
    }

    private void audited(int kernel, Function<Kernel, AdminReply> work, Consumer<AdminReply> reply) {
        var answer = new CompletableFuture<AdminReply>();
        withDriver(
                kernel,
                reply,
                driver -> driver.change(leader -> answer.complete(work.apply(leader)), _ -> {
                    if (answer.join() instanceof AdminReply.Refused) {
                        reply.accept(answer.join());
                    } else {
                        decisions.confirm(driver, answer.join(), reply);
                    }
                }));
    }

    private void count(int kernel, ToIntFunction<Kernel> work, Consumer<AdminReply> reply) {
        int[] count = {0};
        Predicate<Kernel> change = leader -> {
            count[0] = work.applyAsInt(leader);
            return true;
        };
        withDriver(kernel, reply, driver -> driver.change(change, _ -> reply.accept(new AdminReply.Decided(count[0]))));
    }

    private void repair(AdminRequest.MakeRepairs order, String who, Consumer<AdminReply> reply) {
        if (self.metadata().version() < order.mapVersion()) {
            reply.accept(NOT_HERE);
        } else {
            change(
                    order.kernel(),
                    kernel -> new KernelChanges(kernel, who).repair(order),
                    "it has had other repairs meanwhile",
                    reply);
        }
    }

    private void change(int kernel, Predicate<Kernel> change, String otherwise, Consumer<AdminReply> reply) {
        withDriver(
                kernel,
                reply,
                driver -> driver.change(
                        change,
                        isDone -> reply.accept(isDone ? new AdminReply.Done() : new AdminReply.Refused(otherwise))));
    }

    private void withDriver(int kernel, Consumer<AdminReply> reply, Consumer<KernelDriver> action) {
        NodeLoop shard = shards.of(kernel);
        shard.loop.execute(() -> {
            ReplicaHost host = shard.replicas.get(kernel);
            KernelDriver driver = host == null ? null : host.driver();
            if (driver != null) {
                action.accept(driver);
            } else {
                reply.accept(NOT_HERE);
            }
        });
    }

    private AdminReply mayFound() {
        if (!ClusterId.isWhole(self.fingerprint())) {
            return new AdminReply.Done();
        }
        return new AdminReply.Refused(
                self.metadata().tokens().isEmpty()
                        ? "the configuration of " + self.name()
                                + " has cluster.id or admin_token_sha256, so its cluster has run before."
                                + " Put the nodes' data folders back or mount their volumes. To start over with no data, delete those lines and the folders"
                        : Founding.ALREADY);
    }

    private void permitFounding(Consumer<AdminReply> reply) {
        ReplicaHost host = shards.first().replicas.get(ClusterMetadata.KEEPERS);
        if (host != null) {
            host.permitFounding();
        }
        reply.accept(host == null ? NOT_HERE : new AdminReply.Done());
    }

    private void overrideGate(AdminRequest.OverrideGate order, String who, Consumer<AdminReply> reply) {
        int group = order.group();
        NodeLoop shard = shards.of(group);
        long nowMillis = shards.first().loop.wallMillis();
        overrides.around(
                new AuditEntry(
                        nowMillis,
                        who,
                        "override",
                        ClusterMetadata.show(group),
                        "on " + self.name(),
                        AuditEntry.STARTED),
                then -> shard.loop.execute(() -> {
                    ReplicaHost host = shard.replicas.get(group);
                    then.accept(host != null && host.overrideGate(order.present()));
                }),
                isDone -> reply.accept(
                        isDone
                                ? new AdminReply.Done()
                                : new AdminReply.Refused(
                                        "no replica of " + ClusterMetadata.show(group) + " is waiting at the gate")));
    }

    private void copy(AdminRequest.Copy request, Consumer<AdminReply> reply) {
        NodeLoop shard = shards.of(request.kernel());
        shard.loop.execute(() -> {
            ReplicaHost host = shard.replicas.get(request.kernel());
            KernelDriver driver = host == null ? null : host.driver();
            Leadership stopped = host == null ? null : host.stoppedLeadership();
            CutKeeper cuts = shard.replicas.cutsOf(request.kernel());
            if (cuts != null && cuts.take(request, reply)) {
                return;
            }
            if (host != null && stopped != null) {
                host.capture().takeStopped(request, stopped, reply);
            } else if (host == null || driver == null) {
                reply.accept(new AdminReply.Refused("its leader has changed"));
            } else {
                host.capture().take(request, driver, reply);
            }
        });
    }

    /** Refuses a step if the term has changed, since a new leader could join a search after the other kernels had cut. */
    private void scan(AdminRequest.Scan request, Consumer<AdminReply> reply) {
        withCuts(request.kernel(), _ -> {}, cuts -> cuts.overhear(request.kernel(), request.search(), request.step()));
        withDriver(request.kernel(), reply, driver -> {
            ReplicaHost host = shards.of(request.kernel()).replicas.get(request.kernel());
            if (host == null || host.report().term() != request.term()) {
                reply.accept(new AdminReply.Refused("its leader has changed"));
            } else {
                host.capture().scan(request, driver, reply);
            }
        });
    }

    private void resume(AdminRequest.ResumeScan request, Consumer<AdminReply> reply) {
        boolean isAsked = request.node() == self.id();
        withCuts(request.kernel(), reply, cuts -> {
            if (isAsked) {
                cuts.take(request, reply);
            } else {
                cuts.overhear(request.kernel(), request.search(), AdminRequest.Copy.Step.KEEP);
                reply.accept(NOT_HERE);
            }
        });
    }

    private void withCuts(int kernel, Consumer<AdminReply> reply, Consumer<CutKeeper> action) {
        NodeLoop shard = shards.of(kernel);
        shard.loop.execute(() -> {
            CutKeeper cuts = shard.replicas.cutsOf(kernel);
            if (cuts == null) {
                reply.accept(NOT_HERE);
            } else {
                action.accept(cuts);
            }
        });
    }

    private void withTail(int kernel, Function<LogTail, AdminReply> work, Consumer<AdminReply> reply) {
        NodeLoop shard = shards.of(kernel);
        shard.loop.execute(() -> {
            var answer = new CompletableFuture<AdminReply>();
            ReplicaHost host = shard.replicas.get(kernel);
            if (host != null && kernel != ClusterMetadata.KEEPERS) {
                host.tail(tail -> answer.complete(work.apply(tail)));
            }
            reply.accept(answer.getNow(LogRequests.NO_REPLICA));
        });
    }

    private void withKeeper(Consumer<AdminReply> reply, Consumer<MapLeader> action) {
        MapLeader keeper = shards.first().replicas.mapLeader();
        if (keeper == null) {
            reply.accept(NOT_HERE);
        } else {
            action.accept(keeper);
        }
    }

    /** A node that has missed a revocation could otherwise let the revoked token make itself another. */
    private void amend(AdminRequest.Propose proposal, String who, Consumer<AdminReply> reply) {
        MetadataChange amendment = proposal.amendment();
        MapLeader keeper = shards.first().replicas.mapLeader();
        if (keeper == null || proposal.metadataVersion() < self.metadata().version() || !keeper.canJudge(amendment)) {
            reply.accept(NOT_HERE);
        } else {
            keeper.amend(who, amendment, proposal.denials().orElse(List.of()), reply);
        }
    }
}
