package dev.vatline.simulator.programs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Deferred;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;
import dev.vatline.api.Table;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A promise that was made failed reads as failed wherever it goes. */
class FailedPromisesTest {
    enum Way {
        AFTER,
        AFTER_A_LIST,
        AFTER_THOUSANDS,
        AFTER_ANY,
        WITHIN,
        LATER,
        IN_A_FIELD,
        IN_A_ROW,
        IN_A_RESULT,
        IN_A_STEPS_RESULT,
        IN_A_CALL,
        AS_A_REFERENCE,
        BY_ITS_RESOLVER
    }

    interface Router extends Remote {
        Promise<String> start(Way way, Router other);

        Promise<List<Promise<Long>>> routes();

        Promise<String> look(List<Promise<Long>> sent);
    }

    interface RouterSteps {
        Promise<List<Promise<Long>>> routes();

        Promise<String> look(List<Promise<Long>> sent);

        Promise<String> lookInside(Promise<List<Promise<Long>>> result);

        Promise<String> lookAtSaved();

        Promise<String> lookAtReference(Router router);
    }

    static final class Payments extends Durable<RouterSteps> implements Router, RouterSteps {
        private final Table<Integer, Promise<Long>> rows = table();
        private Promise<Long> field;

        @Override
        public Promise<String> start(Way way, Router other) {
            Promise<Long> sent = refused();
            List<Promise<Long>> list = List.of(sent);
            return switch (way) {
                case AFTER -> after(sent).look(list);
                case AFTER_A_LIST -> after(list).look(list);
                case AFTER_THOUSANDS -> {
                    List<Promise<Long>> many = Stream.<Promise<Long>>generate(Payments::refused)
                            .limit(3000)
                            .toList();
                    yield after(many).look(many);
                }
                case AFTER_ANY -> afterAny(sent, other.routes()).look(list);
                case WITHIN -> within(Duration.ofHours(1), sent).look(list);
                case LATER -> later().look(list);
                case IN_A_FIELD -> {
                    field = sent;
                    yield after(field).lookAtSaved();
                }
                case IN_A_ROW -> {
                    rows.put(0, sent);
                    yield after(sent).lookAtSaved();
                }
                case IN_A_RESULT, IN_A_STEPS_RESULT -> {
                    var result = way == Way.IN_A_RESULT ? other.routes() : later().routes();
                    yield after(result).lookInside(result);
                }
                case IN_A_CALL -> other.look(list);
                case AS_A_REFERENCE -> {
                    Router broken = sent.as(Router.class);
                    yield later().lookAtReference(broken);
                }
                case BY_ITS_RESOLVER -> {
                    Deferred<Long> own = newPromise();
                    Promise<String> seen = after(own.promise()).look(List.of(own.promise()));
                    var _ = other.routes();
                    own.resolver().reject(new Refusal("no route"));
                    yield seen;
                }
            };
        }

        @Override
        public Promise<List<Promise<Long>>> routes() {
            return Promise.of(List.of(refused()));
        }

        @Override
        public Promise<String> look(List<Promise<Long>> sent) {
            return Promise.of(sent.stream().map(Payments::describe).distinct().collect(Collectors.joining(", ")));
        }

        @Override
        public Promise<String> lookInside(Promise<List<Promise<Long>>> result) {
            return look(result.get());
        }

        @Override
        public Promise<String> lookAtSaved() {
            return look(List.of(field != null ? field : rows.get(0)));
        }

        @Override
        public Promise<String> lookAtReference(Router router) {
            return Promise.of(describe(Promise.of(router)));
        }

        private static Promise<Long> refused() {
            return Promise.failed(new Refusal("no route"));
        }

        private static String describe(Promise<?> promise) {
            return promise.failure().map(Failure::message).orElse("unsettled");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aFailedPromisesFailureIsThereToSee(Way way) {
        World world = World.plan().regions("east").nodesPerRegion(2).replicas(1).start();
        Client client = world.client("east");
        Router ann =
                client.create("ann", Router.class, Blueprint.of(Payments.class).onKernel(0));
        Router bob =
                client.create("bob", Router.class, Blueprint.of(Payments.class).onKernel(1));

        assertThat(client.await(ann.start(way, client.await(bob)))).isEqualTo("no route");
        world.assertTablesEmpty();
    }
}
