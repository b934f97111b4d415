package dev.vatline.node;

import dev.vatline.kernel.Kernel;
import dev.vatline.kernel.examine.Breakage;
import dev.vatline.kernel.examine.Query;
import dev.vatline.node.admin.AdminReply;
import dev.vatline.node.admin.AdminRequest;
import dev.vatline.node.admin.AdminRouter;
import dev.vatline.node.admin.LogFilter;
import dev.vatline.node.admin.NodeReport;
import dev.vatline.node.admin.Reading;
import dev.vatline.node.charter.Amendment;
import dev.vatline.node.charter.Charter;
import dev.vatline.node.charter.Self;
import dev.vatline.node.drive.KernelDriver;
import dev.vatline.node.map.MapLeader;
import dev.vatline.node.replica.ReplicaHost;
import dev.vatline.node.telemetry.Span;
import dev.vatline.node.telemetry.Tracer;
import dev.vatline.platform.wire.ClusterMap;
import dev.vatline.runtime.logging.VatLog;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Does this node's part of an operator's request. It is called on the first loop, and may reply on any. */
final class AdminHandler {
    private static final int SAMPLED_REQUESTS = 10;
    private static final AdminReply NOT_HERE = new AdminReply.Unavailable("this node does not lead");
    private static final AdminReply NOT_A_MEMBER = new AdminReply.Unavailable("this node is not in its own map");

    private final Self self;
    private final Shards shards;
    private final AdminRouter router;
    private final VatLog vatLog;
    private final Consumer<Consumer<NodeReport>> reports;

    AdminHandler(Self self, Shards shards, AdminRouter router, VatLog vatLog, Consumer<Consumer<NodeReport>> reports) {
        this.self = self;
        this.shards = shards;
        this.router = router;
        this.vatLog = vatLog;
        this.reports = reports;
    }

    /** Takes a request from a client. A step of a backup is for this node itself, and any other is passed on. */
    void takeFromClient(AdminRequest request, Consumer<AdminReply> reply) {
        if (request instanceof AdminRequest.Copy copy) {
            copy(copy, answer -> shards.first().loop.execute(() -> reply.accept(answer)));
        } else {
            router.handle(request, reply);
        }
    }

    void answer(AdminRequest request, Consumer<AdminReply> reply) {
        switch (request) {
            case AdminRequest.Status _ ->
                reports.accept(report -> reply.accept(
                        report.node() == ClusterMap.NOBODY ? NOT_A_MEMBER : new AdminReply.Report(report)));
            case AdminRequest.Decide decide -> decide(decide, reply);
            case AdminRequest.Examine(int kernel, Query query) ->
                withDriver(kernel, reply, driver -> Reading.start(driver, shards.of(kernel).loop, query, reply));
            case AdminRequest.Break(int kernel, Breakage order) ->
                change(kernel, k -> k.breakPromise(order), "it has settled or moved on since it was looked at", reply);
            case AdminRequest.MakeRepairs order -> repair(order, reply);
            case AdminRequest.OverrideGate(int group) -> overrideGate(group, reply);
            case AdminRequest.Propose(long version, Amendment amendment) -> amend(version, amendment, reply);
            case AdminRequest.Copy copy -> copy(copy, reply);
            case AdminRequest.ReadCharter _ -> readCharter(reply);
            case AdminRequest.ListTraces _ ->
                spans(request, tracer -> tracer.requests(AdminReply.Spans.MAX_REQUESTS), reply);
            case AdminRequest.ReadTrace read ->
                spans(request, tracer -> tracer.spansOf(read.trace(), AdminReply.Spans.MAX_OF_TRACE), reply);
            case AdminRequest.OutlineTraces outline ->
                spans(request, tracer -> tracer.outlines(outline.traces()), reply);
            case AdminRequest.ReadLogs(LogFilter filter) -> reply.accept(filter.read(vatLog));
            case AdminRequest.Sample _ -> {
                shards.tell(shard -> shard.tracer.sampleNext(SAMPLED_REQUESTS));
                reply.accept(new AdminReply.Done());
            }
            case AdminRequest.Sound sound -> router.sound(sound.to(), reply);
            case AdminRequest.Echo _ -> reply.accept(new AdminReply.Done());
            case AdminRequest.Amend _, AdminRequest.ListTokens _ -> reply.accept(NOT_HERE);
        }
    }

    private void spans(AdminRequest request, Function<Tracer, List<Span>> find, Consumer<AdminReply> reply) {
        shards.<AdminReply>ask(
                (shard, done) -> done.accept(new AdminReply.Spans(find.apply(shard.tracer))),
                parts -> reply.accept(AdminReply.Spans.merge(request, parts)));
    }

    private void decide(AdminRequest.Decide request, Consumer<AdminReply> reply) {
        if (request.ids().length > AdminRequest.Decide.MOST_IDS) {
            reply.accept(new AdminReply.Refused("a request can name at most " + AdminRequest.Decide.MOST_IDS + " ids"));
            return;
        }
        int[] count = {0};
        Predicate<Kernel> change = kernel -> {
            count[0] = request.apply(kernel);
            return true;
        };
        withDriver(
                request.kernel(),
                reply,
                driver -> driver.change(change, _ -> reply.accept(new AdminReply.Decided(count[0]))));
    }

    private void repair(AdminRequest.MakeRepairs order, Consumer<AdminReply> reply) {
        if (self.charter().version() < order.mapVersion()) {
            reply.accept(NOT_HERE);
        } else {
            change(order.kernel(), kernel -> kernel.repair(order.batch()), "it has had other repairs meanwhile", reply);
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
        Shard shard = shards.of(kernel);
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

    private void overrideGate(int group, Consumer<AdminReply> reply) {
        Shard shard = shards.of(group);
        shard.loop.execute(() -> {
            ReplicaHost host = shard.replicas.get(group);
            reply.accept(
                    host != null && host.overrideGate()
                            ? new AdminReply.Done()
                            : new AdminReply.Refused(
                                    "no replica of " + Charter.show(group) + " is waiting at the gate"));
        });
    }

    private void copy(AdminRequest.Copy request, Consumer<AdminReply> reply) {
        Shard shard = shards.of(request.kernel());
        shard.loop.execute(() -> {
            ReplicaHost host = shard.replicas.get(request.kernel());
            KernelDriver driver = host == null ? null : host.driver();
            if (host == null || driver == null) {
                reply.accept(new AdminReply.Refused("its leader has changed"));
            } else {
                host.capture().take(request, driver, reply);
            }
        });
    }

    private void readCharter(Consumer<AdminReply> reply) {
        MapLeader keeper = shards.first().replicas.mapLeader();
        if (keeper == null) {
            reply.accept(NOT_HERE);
        } else {
            keeper.confirm(charter -> reply.accept(new AdminReply.Chartered(charter)));
        }
    }

    /** A node that has missed a revocation could otherwise let the revoked token make itself another. */
    private void amend(long askersVersion, Amendment amendment, Consumer<AdminReply> reply) {
        MapLeader keeper = shards.first().replicas.mapLeader();
        if (keeper == null || askersVersion < self.charter().version() || !keeper.canJudge(amendment)) {
            reply.accept(NOT_HERE);
        } else {
            keeper.amend(
                    amendment,
                    objection -> reply.accept(
                            objection == null ? new AdminReply.Done() : new AdminReply.Refused(objection)));
        }
    }
}
