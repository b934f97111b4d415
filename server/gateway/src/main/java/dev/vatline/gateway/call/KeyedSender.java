package dev.vatline.gateway.call;

import dev.vatline.api.Promise;
import dev.vatline.base.Versions;
import dev.vatline.client.Relay;
import dev.vatline.gateway.session.SharedCall;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.FrontDesk.Reply;
import dev.vatline.wire.Trace;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Sends one request's keyed calls to their keys' hosts, and has each answered. */
record KeyedSender(SharedCall call, @Nullable Trace trace) {
    /** One keyed chain, and where its outcome goes. */
    record Item(String key, CallOrder order, CallAnswer answer) {}

    void send(List<Item> items) {
        if (call.clusterVersion() < Versions.V6) {
            items.forEach(this::sendForPromises);
            return;
        }
        items.stream()
                .collect(Collectors.groupingBy(item -> call.shardOfKey(item.key)))
                .forEach((shard, same) -> same.stream()
                        .gather(Gatherers.windowFixed(FrontDesk.MOST_POSTS))
                        .forEach(group -> sendTogether(call.hostOfShard(shard), group)));
    }

    /** The result comes once the key is saved, and has promises of the outcome. Null if the item has been refused. */
    @Nullable
    Promise<FrontDesk.Keyed> start(Item item) {
        try {
            return call.hold(together(() -> {
                FrontDesk.Post post = item.order.withKey(item.key, call.relay());
                return call.hostOfShard(call.shardOfKey(item.key))
                        .callOnce(post.key(), post.fingerprint(), post.vat(), post.messages());
            }));
        } catch (IllegalArgumentException refusal) {
            item.answer.refuse(refusal);
            return null;
        }
    }

    private void sendForPromises(Item item) {
        Promise<FrontDesk.Keyed> keyed = start(item);
        if (keyed != null) {
            CallAnswer answer = item.answer;
            call.whenSettled(keyed, () -> answer.answer(keyed));
        }
    }

    private void sendTogether(FrontDesk host, List<Item> group) {
        Promise<List<Reply>> replies;
        try {
            replies = call.hold(together(() -> host.postOnce(group.stream()
                    .map(item -> item.order.withKey(item.key, call.relay()))
                    .toList())));
        } catch (IllegalArgumentException refusal) {
            // Nothing of the block was sent, and only the item at fault may be refused.
            if (group.size() == 1) {
                group.getFirst().answer.refuse(refusal);
            } else {
                group.forEach(item -> sendTogether(host, List.of(item)));
            }
            return;
        }
        List<CallAnswer> answers = group.stream().map(Item::answer).toList();
        call.whenSettled(replies, () -> answer(answers, replies));
    }

    private static void answer(List<CallAnswer> answers, Promise<List<Reply>> replies) {
        List<Reply> each = replies.failure()
                .map(failure -> Collections.<Reply>nCopies(answers.size(), new Reply.Refused(failure)))
                .orElseGet(replies::get);
        for (int index = 0; index < answers.size(); index++) {
            answers.get(index).answer(each.get(index));
        }
    }

    private <T> T together(Supplier<T> calls) {
        Relay relay = call.relay();
        return relay.traced(trace, () -> relay.together(calls));
    }
}
