package dev.vatline.examples.settlement;

import dev.vatline.api.Cursor;
import dev.vatline.api.Promise;
import java.util.List;

/** What a {@link Branch} goes on with later. */
interface BranchSteps {
    Promise<Account.Position> tally(Account.Position total, List<Promise<Account.Position>> answers, Cursor rest);
}
