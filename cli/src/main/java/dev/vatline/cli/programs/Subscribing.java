package dev.vatline.cli.programs;

import dev.vatline.api.Failure;
import dev.vatline.api.Promise;
import dev.vatline.client.Client;
import dev.vatline.values.service.ServicePolicy;
import dev.vatline.values.topic.Subscriber;
import dev.vatline.values.topic.TopicNames;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Subscribes a service, and creates it unless it exists. A refused subscription leaves no new service.
 *
 * @param waiter waits for a promise, and throws its failure
 */
record Subscribing(Client client, Consumer<Promise<?>> waiter) {
    void subscribe(String topic, String service) {
        TopicNames.check(topic);
        boolean isNew = !service.equals(Subscriber.DISCARD) && !exists(service);
        if (isNew) {
            waiter.accept(client.frontDesk().createService(service, ServicePolicy.DEFAULT, Optional.empty()));
        }
        try {
            waiter.accept(client.frontDesk().changeSubscriber(topic, service, true));
        } catch (Failure failure) {
            if (isNew && failure.type().equals("Refusal")) {
                waiter.accept(client.end(service));
            }
            throw failure;
        }
    }

    private boolean exists(String service) {
        try {
            waiter.accept(client.frontDesk().describeService(service));
            return true;
        } catch (Failure failure) {
            if (failure.type().equals("NoSuchService")) {
                return false;
            }
            throw failure;
        }
    }
}
