package dev.vatline.cli.web.wordy;

import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import dev.vatline.api.Remote;

/** Puts text into stories and topics. */
public interface Speaker extends Remote {
    @Recorded(key = Recorded.FIRST_ARGUMENT)
    Promise<String> record(String story, String text);

    Promise<Void> announce(String topic, String text);

    final class Saved extends Durable<Void> implements Speaker {
        @Override
        public Promise<String> record(String story, String text) {
            return Promise.of(text);
        }

        @Override
        public Promise<Void> announce(String topic, String text) {
            emit(topic, text);
            return Promise.done();
        }
    }
}
