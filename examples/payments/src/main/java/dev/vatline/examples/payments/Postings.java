package dev.vatline.examples.payments;

import dev.vatline.api.Feed;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.math.BigDecimal;
import java.util.List;

/** Every change to a balance, in order, for one consumer. */
public interface Postings extends Remote {
    /** A debit's amount is negative. */
    record Posting(String account, BigDecimal euros) {}

    /** See {@link Feed#read}. */
    Promise<List<Feed.Entry<Posting>>> postings(Feed.Position after);
}
