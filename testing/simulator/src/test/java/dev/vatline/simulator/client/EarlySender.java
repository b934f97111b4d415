package dev.vatline.simulator.client;

import static dev.vatline.wire.session.Fingerprint.mix;
import static dev.vatline.wire.session.Fingerprint.term;

import dev.vatline.base.Names;
import dev.vatline.base.Versions;
import dev.vatline.client.Client;
import dev.vatline.client.ClientOptions;
import dev.vatline.platform.Connection;
import dev.vatline.platform.Dialer;
import dev.vatline.platform.wire.ToNode;
import dev.vatline.simulator.SimulatedClient;
import dev.vatline.simulator.World;
import dev.vatline.simulator.network.Host;
import dev.vatline.values.ValueHash;
import dev.vatline.wire.Act;
import dev.vatline.wire.session.Fingerprint;
import dev.vatline.wire.session.FromClient;
import dev.vatline.wire.session.OpenSum;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Speaks as a client of 0.5.0 does when it sends a keyed request before its promises have settled. It rewrites a plain request of
 * today's client on its way, with that release's arithmetic.
 */
final class EarlySender {
    private static final long RESULT_OF_FIRST_STEP = -3;

    final SimulatedClient process;
    final Client client;

    private final Map<Long, FromClient.Request> rewritten = new HashMap<>();
    private @Nullable Function<FromClient.Request, FromClient.Request> nextCall;
    private @Nullable Fingerprint lastOrdinary;

    EarlySender(World world, String session) {
        process = world.clientProcess("old", "east");
        Dialer dialer = (address, loop, listener) -> {
            var connection = new Rewriting(listener);
            connection.inner = process.host().dial(address, loop, connection);
            return connection;
        };
        var options = ClientOptions.of(List.of(Host.addressOf("east-0")), null, World.TOKEN);
        client = Client.open(options.named(session), process.loop(), dialer, world.random(), world::runUntil);
    }

    /** Returns once the call is saved. Each promise that it uses counts as open, and {@code asLane} is their value as a lane. */
    <R> R send(String key, long asLane, Supplier<R> call) {
        return rewrite(call, request -> {
            var send = (Act.Send) request.acts().getFirst();
            var hash = new ValueHash(send.message(), false, ValueHash.Way.strict(null));
            var sum = new Sum(asLane);
            sum.known = term(mix(0, 1), hash.hash())
                    + term(mix(0, 1), hash.shape())
                    + term(mix(-1, 0), RESULT_OF_FIRST_STEP);
            sum.add(mix(0, 0), send.target());
            hash.places()
                    .forEach(place -> sum.add(
                            mix(mix(0, 1), place.path()), place, send.message().references()));
            var once = new FromClient.Once(key, send.result(), Fingerprint.of(sum.open()));
            return new FromClient.Request(request.sequence(), request.acts(), once, null);
        });
    }

    /** Gives the session a key's ordinary fingerprint, which is that of the latest {@code once}, in place of a one-way call. */
    void finish(String key, Desk any) {
        var once = FromClient.Once.finishing(key, lastOrdinary);
        rewrite(
                () -> {
                    any.tell(-1);
                    return any;
                },
                request -> new FromClient.Request(request.sequence(), List.of(), once, null));
    }

    private <R> R rewrite(Supplier<R> call, Function<FromClient.Request, FromClient.Request> change) {
        client.awaitSaved();
        nextCall = change;
        R result = call.get();
        client.awaitSaved();
        return result;
    }

    private FromClient rewrite(FromClient message) {
        if (!(message instanceof FromClient.Request request)) {
            return message;
        }
        if (request.once() != null) {
            lastOrdinary = request.once().fingerprint();
        } else if (nextCall != null && request.acts().stream().anyMatch(Act.Send.class::isInstance)) {
            rewritten.put(request.sequence(), nextCall.apply(request));
            nextCall = null;
        }
        return rewritten.getOrDefault(request.sequence(), request);
    }

    private static final class Sum {
        private final long asLane;
        private final List<OpenSum.Term> terms = new ArrayList<>();
        private final List<OpenSum.Group> groups = new ArrayList<>();
        private long known;

        Sum(long asLane) {
            this.asLane = asLane;
        }

        void add(long place, long name) {
            if (Names.isPromise(name)) {
                terms.add(new OpenSum.Term(place, name, asLane));
            } else {
                known += term(place, name);
            }
        }

        void add(long place, ValueHash.Place found, long[] names) {
            if (found.group().isEmpty()) {
                add(place, names[found.reference()]);
                return;
            }
            var item = new Sum(asLane);
            found.group().forEach(inner -> item.add(inner.path(), inner, names));
            if (item.open().promises().findAny().isPresent()) {
                groups.add(new OpenSum.Group(place, item.open()));
            } else {
                known += term(place, item.known);
            }
        }

        OpenSum open() {
            return new OpenSum(known, terms, groups);
        }
    }

    private final class Rewriting implements Connection, Connection.Listener {
        private final Listener listener;
        private Connection inner;

        Rewriting(Listener listener) {
            this.listener = listener;
        }

        @Override
        public void received(Connection from, byte[] packet) {
            listener.received(this, packet);
        }

        @Override
        public void closed(Connection from, String reason) {
            listener.closed(this, reason);
        }

        @Override
        public void send(byte[] packet) {
            inner.send(
                    ToNode.decode(packet) instanceof ToNode.Packet(byte[] bytes)
                            ? new ToNode.Packet(FromClient.encode(FromClient.decode(bytes).stream()
                                            .map(EarlySender.this::rewrite)
                                            .toList()))
                                    .encode()
                            : packet);
        }

        @Override
        public void greet(Function<@Nullable String, byte[]> hello) {
            inner.greet(node -> {
                var said = (ToNode.Hello) ToNode.decode(hello.apply(node));
                return new ToNode.Hello(
                                said.version(), said.cluster(), said.token(), said.mapVersion(), new Versions(4, 5))
                        .encode();
            });
        }

        @Override
        public long backlogBytes() {
            return inner.backlogBytes();
        }

        @Override
        public void close() {
            inner.close();
        }
    }
}
