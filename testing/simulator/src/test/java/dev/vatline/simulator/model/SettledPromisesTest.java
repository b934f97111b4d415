package dev.vatline.simulator.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.Resolver;
import dev.vatline.client.Client;
import dev.vatline.simulator.World;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A promise that a vat makes already settled works as one with a name does. */
class SettledPromisesTest {
    interface Shop extends Remote {
        Promise<Void> keepSettled();

        Promise<Long> useKept();

        Promise<Optional<Shop>> find();

        Shop refundAndFail(Failure.Certainty certainty);

        Promise<Long> refunds();
    }

    static final class SavedShop extends Durable<Void> implements Shop {
        private Promise<Optional<Shop>> found = Promise.of(Optional.empty());
        private Promise<Optional<Resolver<Long>>> resolver = Promise.of(Optional.empty());
        private Promise<Long> pending = Promise.of(0L);
        private long refunds;

        @Override
        public Promise<Void> keepSettled() {
            var deferred = Durable.<Long>newPromise();
            found = find();
            resolver = Promise.of(Optional.of(deferred.resolver()));
            pending = deferred.promise();
            return Promise.done();
        }

        @Override
        public Promise<Long> useKept() {
            resolver.get().orElseThrow().forward(found.get().orElseThrow().refunds());
            return pending;
        }

        @Override
        public Promise<Optional<Shop>> find() {
            return Promise.of(Optional.of(this));
        }

        @Override
        public Shop refundAndFail(Failure.Certainty certainty) {
            refunds++;
            return Promise.failed(new Failure(certainty, "SoldOut", "none is left", "stock"))
                    .as(Shop.class);
        }

        @Override
        public Promise<Long> refunds() {
            return Promise.of(refunds);
        }
    }

    private final World world = World.plan().regions("east").start();
    private final Client client = world.client("east");
    private final Shop shop = client.await(client.create("shop", Shop.class, Blueprint.of(SavedShop.class)));

    @Test
    void anOptionalReferenceOrResolverComesBack() {
        client.await(shop.keepSettled());

        assertThat(client.await(shop.useKept())).isZero();
    }

    @Test
    void aFailureThatIsReturnedAsAReferenceKeepsTheTurnsChanges() {
        Shop result = shop.refundAndFail(Failure.Certainty.NOT_RUN);

        Failure failure = catchThrowableOfType(Failure.class, () -> client.await(result));
        assertThat(failure.type()).isEqualTo("SoldOut");
        assertThat(failure.certainty()).isEqualTo(Failure.Certainty.THREW);
        assertThat(client.await(shop.refunds())).isOne();
    }
}
