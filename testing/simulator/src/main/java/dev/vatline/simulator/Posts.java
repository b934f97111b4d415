package dev.vatline.simulator;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.client.Client;
import dev.vatline.values.Packed;
import dev.vatline.values.References;
import dev.vatline.values.Scope;
import dev.vatline.values.Values;
import dev.vatline.values.directory.FrontDesk;
import dev.vatline.values.directory.FrontDesk.Post;
import dev.vatline.values.directory.FrontDesk.Reply;
import dev.vatline.values.directory.HostDirectory;
import dev.vatline.wire.Value;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** What a web port sends for POSTs, by way of one kernel's host. HTTP itself is not simulated. An answer is a result, or a failure's type. */
public record Posts(Client client, int kernel) {
    public Post of(String key, String vat, String method, Object... arguments) {
        Packed message = Packed.of(Values.message(method, List.of(arguments), scope()), scope());
        return new Post(key, method + List.of(arguments), vat, List.of(message));
    }

    /** As at cluster version 6. The keys must be of one shard. */
    public List<CompletableFuture<Object>> send(List<Post> posts) {
        CompletableFuture<List<Reply>> replies = client.future(desk().postOnce(posts));
        return IntStream.range(0, posts.size())
                .mapToObj(index -> orType(replies.thenCompose(all -> resultOf(all.get(index)))))
                .toList();
    }

    public CompletableFuture<Object> send(Post post) {
        return send(List.of(post)).getFirst();
    }

    /** As before the raise, and as release 0.5.0 does. */
    public CompletableFuture<Object> sendForPromises(Post post) {
        return orType(lastOf(desk().callOnce(post.key(), post.fingerprint(), post.vat(), post.messages())));
    }

    /** Once its ticket has been taken. */
    public CompletableFuture<Object> sendWithoutKey(String vat, String method) {
        return orType(client.future(client.together(() -> {
            Remote root = desk().lookupUnordered(vat);
            return References.call(root, method, List.of());
        })));
    }

    private CompletableFuture<Object> resultOf(Reply reply) {
        return switch (reply) {
            case Reply.Result result ->
                CompletableFuture.completedFuture(
                        Values.decode(new Value(result.value(), Value.EMPTY.references()), Object.class, scope()));
            case Reply.Failed(Failure failure) -> CompletableFuture.failedFuture(failure);
            case Reply.Refused(Failure failure) -> CompletableFuture.failedFuture(failure);
            case Reply.Promised(Promise<FrontDesk.Keyed> keyed) -> lastOf(keyed);
        };
    }

    private CompletableFuture<Object> lastOf(Promise<FrontDesk.Keyed> keyed) {
        return client.future(keyed).thenCompose(results -> client.future(results.last()));
    }

    private static CompletableFuture<Object> orType(CompletableFuture<?> result) {
        return result.handle((value, error) -> {
            Throwable cause = error == null || error instanceof Failure ? error : error.getCause();
            return cause instanceof Failure failure ? failure.type() : Objects.requireNonNullElse(cause, value);
        });
    }

    private FrontDesk desk() {
        return new HostDirectory(scope(), kernel, "").frontDesk();
    }

    private Scope scope() {
        return Objects.requireNonNull(References.handleOf(client.frontDesk())).scope();
    }
}
