package dev.vatline.runtime.host;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.runtime.host.KeyedCalls.First;
import dev.vatline.values.directory.FrontDesk.Keyed;
import dev.vatline.values.directory.FrontDesk.Post;
import dev.vatline.values.directory.FrontDesk.Reply;
import dev.vatline.wire.Outcome;
import dev.vatline.wire.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Answers keyed calls from their keys' own host, in the turn that saves their outcomes. So whatever a caller is shown, a repeat
 * gets too, whether or not the caller's session has saved it. See journal/design/crossings.md.
 */
record PostReplies(KeyedCalls keys, Hosts hosts) implements Calls.OfPostReplies, Steps.OfPostReplies {
    /** A larger result travels alone, so that the replies to many posts always fit in one value. */
    private static final int RESULT_BYTES = 4 << 10;

    /** A post, with what its caller's grant says of it. */
    record Checked(KeyedCalls.Key key, Post post, boolean mayReach, Optional<Failure> refusal) {}

    /**
     * What is saved of a post until its reply.
     *
     * @param repeat its fingerprint, if its key was not new
     */
    record Taken(KeyedCalls.Key key, Optional<String> repeat, Optional<Failure> refusal) {}

    @Override
    public Promise<List<Reply>> startPosts(List<Checked> posts) {
        List<Taken> taken = new ArrayList<>();
        List<Promise<Object>> results = new ArrayList<>();
        Map<String, Remote> vats = new HashMap<>();
        for (Checked each : posts) {
            Post post = each.post;
            if (!each.mayReach) {
                Failure refusal =
                        each.refusal.orElseGet(() -> hosts.failureOf(keys.refusalOfVat(each.key, post.vat())));
                taken.add(new Taken(each.key, Optional.empty(), Optional.of(refusal)));
            } else if (keys.isNew(each.key)) {
                keys.useKey(each.key);
                Remote vat = vats.computeIfAbsent(post.vat(), name -> NameRequests.findUnordered(name, hosts));
                results.add(keys.start(each.key, post.fingerprint(), vat, post.messages())
                        .result());
                taken.add(new Taken(each.key, Optional.empty(), Optional.empty()));
            } else {
                taken.add(new Taken(each.key, Optional.of(post.fingerprint()), Optional.empty()));
            }
        }
        return results.isEmpty() ? replyToPosts(taken) : hosts.after(results).replyToPosts(taken);
    }

    @Override
    public Promise<List<Reply>> replyToPosts(List<Taken> posts) {
        return Promise.of(posts.stream().map(this::replyTo).toList());
    }

    @Override
    public Promise<Keyed> resultsOfUsedKey(KeyedCalls.Key key, String fingerprint) {
        return keys.unlessKnown(key, fingerprint, () -> {
            throw new Refusals.NoSuchKey();
        });
    }

    private Reply replyTo(Taken post) {
        if (post.refusal.isPresent()) {
            return new Reply.Refused(post.refusal.get());
        } else if (post.repeat.isPresent()) {
            AnsweredKeys.Answer answer = keys.answered().find(post.key);
            return answer != null && answer.isFor(KeyedCalls.digests(post.repeat.get()))
                    ? new Reply.Result(answer.result().bytes())
                    : promised(post.key, post.repeat.get());
        }
        First first = Objects.requireNonNull(keys.firsts().get(post.key));
        keys.beginLifetime(post.key, first);
        if (hosts.scope().delivery().settled(hosts.nameOf(first.result())) instanceof Outcome.Data(Value value)
                && value.references().length == 0
                && value.isInMemory()
                && value.sizeBytes() <= RESULT_BYTES) {
            return new Reply.Result(value.bytes());
        }
        return first.failure()
                .<Reply>map(it -> new Reply.Failed(new Failure(it.certainty(), it.type(), it.message(), it.origin())))
                .orElseGet(() -> promised(post.key, first.fingerprint()));
    }

    private Reply promised(KeyedCalls.Key key, String fingerprint) {
        return new Reply.Promised(hosts.at(hosts.ownKernel()).resultsOfUsedKey(key, fingerprint));
    }
}
