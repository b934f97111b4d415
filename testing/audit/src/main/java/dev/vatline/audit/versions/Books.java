package dev.vatline.audit.versions;

import dev.vatline.api.Caller;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Recorded;
import dev.vatline.api.Refusal;
import dev.vatline.api.Remote;

/** Only the setting with events has it in its program, since it needs cluster version 6. */
public interface Books extends Remote {
    String TOPIC = "postings";

    /** Its count is among its vat's entries. */
    record Posting(String key, long count) {}

    /** Emits an entry, and has the other vat emit one. It answers with the caller that the other saw. */
    @Recorded
    Promise<Caller> post(String key, boolean isUndone);

    Promise<Caller> mirror(String key);

    Promise<Void> pairWith(Books other);

    final class Clerk extends Durable<Void> implements Books {
        private Books other = this;
        private long count;

        @Override
        public Promise<Caller> post(String key, boolean isUndone) {
            emit(TOPIC, new Posting(key, ++count));
            if (isUndone) {
                throw new Refusal("undone");
            }
            return other.mirror(key);
        }

        @Override
        public Promise<Caller> mirror(String key) {
            emit(TOPIC, new Posting(key, ++count));
            return Promise.of(caller());
        }

        @Override
        public Promise<Void> pairWith(Books next) {
            other = next;
            return Promise.done();
        }
    }
}
