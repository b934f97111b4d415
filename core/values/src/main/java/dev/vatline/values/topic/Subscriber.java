package dev.vatline.values.topic;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import dev.vatline.api.SavedAs;

/** A service that reads topics. */
public interface Subscriber extends Remote {
    /** No Java method has this name, and a service takes it from no caller. So only a host can send entries. */
    String RECEIVE = "topic.entries";

    /** The name of a subscriber that is no service, and passes every entry at once. */
    String DISCARD = "-";

    /** What the name of each {@linkplain #laneOf lane of batches} has in it. */
    String IN_KERNEL = " in kernel ";

    /** The lane that takes one kernel's batches of a topic. */
    static String laneOf(String topic, int kernel) {
        return topic + IN_KERNEL + kernel;
    }

    /** A caller can give its lane such a name too. */
    static boolean mayBeFedIn(String lane) {
        return lane.contains(IN_KERNEL);
    }

    /** An answer acknowledges the batch. After a failure its entries come again. */
    @SavedAs(RECEIVE)
    Promise<Void> receive(Batch batch);
}
