package dev.vatline.node.admin;

import static dev.vatline.node.admin.AdminReply.Unavailable.NOT_A_MEMBER;
import static dev.vatline.node.admin.AdminReply.Unavailable.NOT_HERE;

import dev.vatline.node.access.Denial;
import dev.vatline.node.access.Token;
import dev.vatline.node.admin.AdminRequest.Signed;
import dev.vatline.node.metadata.ClusterMetadata;
import dev.vatline.node.metadata.Founding;
import dev.vatline.node.metadata.MetadataChange;
import dev.vatline.node.metadata.Self;
import dev.vatline.node.peer.Channels;
import dev.vatline.node.peer.Lane;
import dev.vatline.node.peer.PeerMessage;
import dev.vatline.platform.Loop;
import dev.vatline.platform.wire.ClusterMap.Member;
import dev.vatline.platform.wire.ClusterMap.ReplicaSet;
import dev.vatline.values.directory.AuditEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes an operator's request, asks the nodes that can answer it, and puts their answers together. */
public final class AdminRouter {
    private static final long PATIENCE_NANOS = 2_000_000_000L;
    private static final int MAX_REQUESTS = 64;
    private static final int SOUNDINGS = 3;

    /** A slower round trip is not repeated, or whoever asked would give up on a link that works. */
    private static final long SLOW_SOUNDING_NANOS = PATIENCE_NANOS / 8;

    /** Asking a thousand nodes at once would be a storm of handshakes on the loop of a kernel. */
    private static final int MAX_QUESTIONS = 48;

    /** One request, while its nodes are being asked. */
    private static final class Round {
        final byte[] request;
        final Queue<Integer> unasked;
        final List<AdminReply> answers = new ArrayList<>();
        final Consumer<List<AdminReply>> then;
        int unanswered;

        Round(AdminRequest request, List<Integer> nodes, Consumer<List<AdminReply>> then) {
            this.request = request.encode();
            this.unasked = new ArrayDeque<>(nodes);
            this.then = then;
        }
    }

    private record Question(Round round, int node, Loop.Timer timer, boolean isRepeated) {}

    private final Loop loop;
    private final Self self;
    private final Channels channels;
    private final Map<Long, Question> questions = new LinkedHashMap<>();
    private long lastQuestion;
    private int rounds;
    private volatile boolean isDevelopment;

    /** Questions are numbered from {@code seed}, so that an answer to an earlier process is not taken for one. */
    public AdminRouter(Loop loop, Self self, Channels channels, long seed) {
        this.loop = loop;
        this.self = self;
        this.channels = channels;
        lastQuestion = seed >>> 16;
    }

    /** Any thread may say. */
    public void setDevelopment(boolean is) {
        isDevelopment = is;
    }

    /** Takes a request of this node's own. */
    public void handle(AdminRequest request, Consumer<AdminReply> reply) {
        handle(request, "node " + self.name(), reply);
    }

    /** Takes a request whose token has the holder {@code who}. */
    public void handle(AdminRequest request, String who, Consumer<AdminReply> reply) {
        if (rounds >= MAX_REQUESTS) {
            reply.accept(new AdminReply.Unavailable("too many operators' requests are under way"));
            return;
        }
        switch (request) {
            case AdminRequest.Status _ -> askStatus(everyone(), reply);
            case AdminRequest.Decide decide -> askGroup(new Signed(who, decide), decide.kernel(), reply);
            case AdminRequest.Scan scan -> askGroup(request, scan.kernel(), reply);
            case AdminRequest.ResumeScan scan -> resume(scan, reply);
            case AdminRequest.Collect collect -> askGroup(request, collect.kernel(), reply);
            case AdminRequest.Examine examine -> askGroup(request, examine.kernel(), reply);
            case AdminRequest.MakeRepairs order -> askGroup(new Signed(who, order), order.kernel(), reply);
            case AdminRequest.Break order -> askGroup(new Signed(who, order), order.kernel(), reply);
            case AdminRequest.OverrideGate order -> override(order, who, new HashSet<>(), reply);
            case AdminRequest.Found(Optional<String> digest) -> found(digest.orElse(""), who, reply);
            case AdminRequest.Deny deny ->
                ask(
                        request,
                        everyone().stream()
                                .filter(node -> deny.nodes().contains(self.nameOf(node)))
                                .toList(),
                        answers -> reply.accept(AdminReply.Denied.merge(answers)));
            case AdminRequest.Copy _, AdminRequest.ResumeCopy _, AdminRequest.OfArchiver _ ->
                reply.accept(new AdminReply.Refused("a step of a backup is not passed on"));
            case AdminRequest.Amend(MetadataChange amendment) -> amend(amendment, who, reply);
            case AdminRequest.Propose _,
                    Signed _,
                    AdminRequest.KeepEntry _,
                    AdminRequest.KeepCopies _,
                    AdminRequest.KeepMapEntries _,
                    AdminRequest.MayFound _,
                    AdminRequest.PermitFounding _ -> reply.accept(new AdminReply.Refused("only a node can propose"));
            case AdminRequest.ReadCharter _, AdminRequest.ReadEntries _, AdminRequest.ReadCopies _ ->
                askGroup(request, ClusterMetadata.KEEPERS, reply);
            case AdminRequest.ListTraces _, AdminRequest.OutlineTraces _, AdminRequest.ReadTrace _ ->
                ask(request, everyone(), answers -> reply.accept(AdminReply.Spans.merge(request, answers)));
            case AdminRequest.ReadLogs(LogFilter filter) -> {
                List<Integer> nodes = everyone();
                ask(request, nodes, answers -> reply.accept(filter.merge(answers, nodes.size())));
            }
            case AdminRequest.Sample _ -> ask(request, everyone(), _ -> reply.accept(new AdminReply.Done()));
            case AdminRequest.Sound sound -> askNode(request, sound.from(), reply);
            case AdminRequest.Echo _ -> reply.accept(new AdminReply.Done());
            case AdminRequest.ListTokens _ ->
                reply.accept(new AdminReply.Tokens(self.metadata().tokens()));
        }
    }

    /** Has the keepers store an entry of the audit log. */
    public void keep(AuditEntry entry, Consumer<AdminReply> reply) {
        askGroup(new AdminRequest.KeepEntry(entry), ClusterMetadata.KEEPERS, reply);
    }

    /** Times a few round trips to a node, one after another. The first may have to open the connection. */
    public void sound(int node, Consumer<AdminReply> reply) {
        sound(node, SOUNDINGS, Long.MAX_VALUE, reply);
    }

    private void sound(int node, int left, long bestNanos, Consumer<AdminReply> reply) {
        long sentNanos = loop.steadyNanos();
        askNode(new AdminRequest.Echo(), node, answer -> {
            long nanos = Math.min(bestNanos, loop.steadyNanos() - sentNanos);
            if (!(answer instanceof AdminReply.Done)) {
                reply.accept(answer);
            } else if (left > 1 && loop.steadyNanos() - sentNanos < SLOW_SOUNDING_NANOS) {
                sound(node, left - 1, nanos, reply);
            } else {
                reply.accept(new AdminReply.RoundTrip(nanos / 1_000, channels.isDiverted(node)));
            }
        });
    }

    public void answered(long id, AdminReply answer) {
        finish(id, answer);
    }

    /** The connection may have died long ago, so one new one is tried. A node that refuses that is not waited for. */
    public void lost(int node) {
        for (Map.Entry<Long, Question> entry : List.copyOf(questions.entrySet())) {
            Question question = entry.getValue();
            if (question.node != node) {
                continue;
            }
            if (!question.isRepeated && send(entry.getKey(), question.round, node)) {
                questions.put(entry.getKey(), new Question(question.round, node, question.timer, true));
            } else {
                finish(entry.getKey(), null);
            }
        }
    }

    /** The keepers refuse a proposal from an older metadata, so no node can have joined since the nodes were asked. */
    private void amend(MetadataChange amendment, String who, Consumer<AdminReply> reply) {
        Signed proposal =
                new Signed(who, new AdminRequest.Propose(self.metadata().version(), amendment));
        if (isDevelopment && (amendment instanceof MetadataChange.Add || amendment instanceof MetadataChange.Replace)) {
            // A folder from before a node joined would not know to wait for it.
            reply.accept(
                    new AdminReply.Refused(
                            "this cluster has development = true, and never gains a node. Take a backup, and restore it on a larger cluster"));
        } else if (amendment instanceof MetadataChange.Raise raise) {
            askStatus(
                    everyone(),
                    status -> new UpgradeProgress(status)
                            .objection(raise)
                            .ifPresentOrElse(
                                    reason -> reply.accept(new AdminReply.Refused(reason)),
                                    () -> askGroup(proposal, ClusterMetadata.KEEPERS, reply)));
        } else if (amendment instanceof MetadataChange.Revoke revocation
                && self.metadata().tokens().stream()
                        .anyMatch(token -> token.name().equals(revocation.name())
                                && token.grant().administer())) {
            revokeAdministrator(revocation, who, reply);
        } else {
            askGroup(proposal, ClusterMetadata.KEEPERS, reply);
        }
    }

    /** Its denials end with it, so they are gathered first. Other changes meanwhile must not be able to hold it off. */
    private void revokeAdministrator(MetadataChange.Revoke revocation, String who, Consumer<AdminReply> reply) {
        ClusterMetadata before = self.metadata();
        List<Token> involved = before.tokens().stream()
                .filter(token -> token.isOf(who) || token.name().equals(revocation.name()))
                .toList();
        ask(new AdminRequest.ListTokens(), everyone(), answers -> {
            List<Denial> heard = answers.stream()
                    .flatMap(answer ->
                            answer instanceof AdminReply.Unrevoked some ? some.denials().stream() : Stream.empty())
                    .toList();
            Map<String, Integer> counts = new HashMap<>();
            heard.forEach(denial -> counts.merge(denial.digest(), 1, Integer::sum));
            // If together they name every lasting administrator, the keepers spare the one that comes last.
            List<Denial> denials = heard.stream()
                    .distinct()
                    .sorted(Comparator.comparingInt(denial -> -counts.getOrDefault(denial.digest(), 0)))
                    .toList();
            ClusterMetadata basis = self.metadata().tokens().containsAll(involved) ? self.metadata() : before;
            askGroup(
                    new Signed(who, new AdminRequest.Propose(basis.version(), revocation, Optional.of(denials))),
                    ClusterMetadata.KEEPERS,
                    reply);
        });
    }

    /** The first token is an ordinary change of the map, so an interruption anywhere leaves a cluster that the same request finishes. */
    private void found(String digest, String who, Consumer<AdminReply> reply) {
        List<Token> tokens = self.metadata().tokens();
        if (tokens.isEmpty()) {
            amend(new MetadataChange.Found(digest), who, answer -> {
                if (answer instanceof AdminReply.Unavailable) {
                    permitFirstElection(answer, reply);
                } else {
                    reply.accept(answer);
                }
            });
        } else {
            boolean isRepeated =
                    tokens.stream().anyMatch(token -> token.digest().equals(digest));
            reply.accept(isRepeated ? new AdminReply.Done() : new AdminReply.Refused(Founding.ALREADY));
        }
    }

    /** @param leaderless the reply while the map has no leader */
    private void permitFirstElection(AdminReply leaderless, Consumer<AdminReply> reply) {
        if (self.isRestored()) {
            checkFounders(founders -> reply.accept(
                    founders.areAllEmpty() ? new AdminReply.Refused(FoundingCheck.UNRESTORED) : leaderless));
            return;
        }
        List<Integer> nodes = everyone();
        ask(
                new AdminRequest.MayFound(),
                nodes,
                answers -> checkFounders(founders -> answers.stream()
                        .filter(AdminReply.Refused.class::isInstance)
                        .findFirst()
                        .map(AdminRouter::unlessFoundedMeanwhile)
                        .or(founders::objection)
                        .or(() -> Optional.of(leaderless).filter(_ -> answers.size() < nodes.size()))
                        .ifPresentOrElse(
                                reply,
                                () -> askGroup(
                                        new AdminRequest.PermitFounding(),
                                        ClusterMetadata.KEEPERS,
                                        _ -> reply.accept(leaderless)))));
    }

    /** The token that a founder has may be this request's own, which only a node that has it can tell. */
    private static AdminReply unlessFoundedMeanwhile(AdminReply refusal) {
        return refusal.reason().equals(Founding.ALREADY)
                ? new AdminReply.Unavailable("a founder has a first token, and this node has yet to hear which")
                : refusal;
    }

    private void checkFounders(Consumer<FoundingCheck> then) {
        askStatus(everyone(), status -> then.accept(new FoundingCheck(status)));
    }

    /** @param heard those that were silent to this node and answered others. They may have missed one question, but not two */
    private void override(AdminRequest.OverrideGate asked, String who, Set<Integer> heard, Consumer<AdminReply> reply) {
        int group = asked.group();
        ReplicaSet seat = self.metadata().seat(group);
        List<Integer> holders = seat == null ? List.of() : seat.holders();
        askStatus(holders, status -> {
            List<NodeReport> nodes = status.nodes();
            List<Integer> silent = OverrideCheck.silent(holders, nodes);
            var order = new AdminRequest.OverrideGate(group, OverrideCheck.present(group, nodes), asked.consent());
            OverrideCheck.objection(group, nodes, self::nameOf)
                    .or(() -> silent.stream()
                            .filter(heard::contains)
                            .findFirst()
                            .map(node -> OverrideCheck.onlyCutOff(self.nameOf(node), "other nodes")))
                    .ifPresentOrElse(
                            objection -> reply.accept(new AdminReply.Refused(objection)),
                            () -> findHeard(
                                    silent,
                                    node -> {
                                        heard.add(node);
                                        override(asked, who, heard, reply);
                                    },
                                    () -> new OverrideVerdict(group, status)
                                            .objection(asked.consent().orElse(OverrideConsent.NONE))
                                            .ifPresentOrElse(
                                                    reply, () -> askGroup(new Signed(who, order), group, reply))));
        });
    }

    /** Has other nodes try to reach those that are silent to this one, in turn. */
    private void findHeard(List<Integer> silent, IntConsumer found, Runnable otherwise) {
        if (silent.isEmpty()) {
            otherwise.run();
            return;
        }
        int node = silent.getFirst();
        ask(new AdminRequest.Sound(self.id(), node), OverrideCheck.lookouts(self.map(), node, self.id()), answers -> {
            if (answers.stream().anyMatch(AdminReply.RoundTrip.class::isInstance)) {
                found.accept(node);
            } else {
                findHeard(silent.subList(1, silent.size()), found, otherwise);
            }
        });
    }

    private List<Integer> everyone() {
        return self.map().members().stream().map(Member::id).toList();
    }

    private void askNode(AdminRequest request, int node, Consumer<AdminReply> reply) {
        if (node >= self.map().nodes().size()) {
            reply.accept(new AdminReply.Refused("there is no node " + node));
            return;
        }
        AdminReply silence = silenceOf(self.nameOf(node));
        ask(request, List.of(node), answers -> reply.accept(answers.isEmpty() ? silence : answers.getFirst()));
    }

    static AdminReply silenceOf(String node) {
        return new AdminReply.Unavailable(node + " does not answer");
    }

    /** Puts a request of this node's own to the leader of a group. */
    public void askGroup(AdminRequest request, int group, Consumer<AdminReply> reply) {
        ReplicaSet seat = self.metadata().seat(group);
        if (seat == null) {
            reply.accept(new AdminReply.Refused("there is no kernel " + group));
        } else if (seat.isGone()) {
            reply.accept(new AdminReply.Refused(
                    "kernel " + group + " has been " + (self.map().isRetired(group) ? "retired" : "abandoned")));
        } else {
            ask(request, seat.holders(), answers -> reply.accept(best(answers, group)));
        }
    }

    /** The replica that answers may have moved away. The present ones hear that their cuts are still wanted. */
    private void resume(AdminRequest.ResumeScan scan, Consumer<AdminReply> reply) {
        ReplicaSet seat = self.metadata().seat(scan.kernel());
        List<Integer> nodes = everyone().stream()
                .filter(node ->
                        node == scan.node() || (seat != null && seat.holders().contains(node)))
                .toList();
        ask(scan, nodes, answers -> reply.accept(best(answers, scan.kernel())));
    }

    private void askStatus(List<Integer> nodes, Consumer<? super AdminReply.Reports> then) {
        ask(new AdminRequest.Status(), nodes, answers -> then.accept(reports(answers)));
    }

    private void ask(AdminRequest request, List<Integer> nodes, Consumer<List<AdminReply>> then) {
        rounds++;
        advance(new Round(request, nodes, then));
    }

    private void advance(Round round) {
        while (round.unanswered < MAX_QUESTIONS && !round.unasked.isEmpty()) {
            int node = round.unasked.remove();
            long id = ++lastQuestion;
            if (send(id, round, node)) {
                round.unanswered++;
                questions.put(
                        id, new Question(round, node, loop.schedule(PATIENCE_NANOS, () -> finish(id, null)), false));
            }
        }
        if (round.unanswered == 0) {
            rounds--;
            round.then.accept(round.answers);
        }
    }

    private boolean send(long id, Round round, int node) {
        channels.hurry(node, Lane.LINKS);
        return channels.send(node, Lane.LINKS, new PeerMessage.Ask(id, round.request), true);
    }

    private void finish(long id, @Nullable AdminReply answer) {
        Question question = questions.remove(id);
        if (question != null) {
            question.timer.cancel();
            question.round.unanswered--;
            if (answer != null) {
                question.round.answers.add(answer);
            }
            if (answer instanceof AdminReply.Examined || answer instanceof AdminReply.Scanned) {
                abandon(question.round);
            }
            advance(question.round);
        }
    }

    /** The leader has answered, so a follower that is silent is not waited for. */
    private void abandon(Round round) {
        questions.values().stream()
                .filter(question -> question.round.equals(round))
                .forEach(question -> question.timer.cancel());
        questions.values().removeIf(question -> question.round.equals(round));
        round.unanswered = 0;
    }

    private AdminReply.Reports reports(List<AdminReply> answers) {
        List<NodeReport> nodes = new ArrayList<>();
        for (AdminReply answer : answers) {
            if (answer instanceof AdminReply.Report(NodeReport report)) {
                nodes.add(report);
            }
        }
        nodes.sort(Comparator.comparingInt(NodeReport::node));
        return new AdminReply.Reports(
                self.map(),
                self.metadata().keepers(),
                self.metadata().layout().placement(),
                nodes,
                self.metadata().clusterVersion(),
                Optional.of(new AdminReply.Replication(self.metadata().layout().replicas(), isDevelopment)),
                Optional.of(self.metadata().paused()));
    }

    /** Replicas that do not lead have nothing to say, so the one that has is believed. */
    private AdminReply best(List<AdminReply> answers, int group) {
        boolean needsBoth = group == ClusterMetadata.KEEPERS && self.metadata().mainRegion() != null;
        String hint = needsBoth ? ". With two regions, a change needs nodes of both: see `vatline status`" : "";
        return answers.stream()
                .filter(answer -> !answer.equals(NOT_HERE) && !answer.equals(NOT_A_MEMBER))
                .min(Comparator.comparing((AdminReply answer) -> answer instanceof AdminReply.Unavailable)
                        .thenComparing(answer -> answer instanceof AdminReply.Refused))
                .orElse(new AdminReply.Unavailable(
                        ClusterMetadata.show(group) + " has no leader that is ready" + hint));
    }
}
