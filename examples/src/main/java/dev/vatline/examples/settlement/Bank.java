package dev.vatline.examples.settlement;

import dev.vatline.api.Promise;
import dev.vatline.api.Remote;

/** Keeps accounts, and knows some other banks: its correspondents. */
public interface Bank extends Remote {
    /** Opens an empty account. It fails if the owner has one here. */
    Account open(String owner);

    /** The owner's account. It fails if there is none. */
    Account account(String owner);

    /** The owner's account, once someone has opened it. Calls on it wait until then, in order. */
    Account whenOpened(String owner);

    /** Makes another bank a correspondent, under a name. */
    Promise<Void> connect(String name, Bank correspondent);

    /** Refers the caller to a correspondent. A route is a chain of these: {@code bank.via("oslo").via("lima")}. */
    Bank via(String correspondent);

    /** How many callers this bank has referred. */
    Promise<Long> referrals();

    /** The sum of every account's position. It is exact when no payment is under way. */
    Promise<Account.Position> audit();
}
