package dev.vatline.simulator.names;

import dev.vatline.api.Blueprint;
import dev.vatline.api.Durable;
import dev.vatline.api.Promise;
import dev.vatline.api.Remote;
import java.util.List;

/** A vat that opens accounts, passes their names on as text, and uses them. An account is a clerk too. */
interface Clerk extends Remote {
    enum Use {
        PAY,
        PAY_IN_A_LANE,
        OPEN_BESIDE,
        END
    }

    /** Asks for some lists, opens an account, and sends its name by way of the others. The last of them uses it. */
    Promise<Void> open(int lists, String account, List<Clerk> others, Use use);

    Promise<Void> pass(String account, List<Clerk> others, Use use);

    /** Uses a name, and then opens an account with it. */
    Promise<List<Promise<Void>>> useThenOpen(String account, Use use);

    /** Ends a name, and then has the last of the others open an account with it and pay. Returns the results of both. */
    Promise<List<Promise<Void>>> endThenReopen(int lists, String account, List<Clerk> others);

    Promise<Void> reopen(String account, List<Clerk> others);

    Promise<Void> deposit();

    Promise<Integer> balance();

    final class Saved extends Durable<Void> implements Clerk {
        static final Blueprint NEW = Blueprint.of(Saved.class);

        private int balance;

        @Override
        public Promise<Void> open(int lists, String account, List<Clerk> others, Use use) {
            for (int i = 0; i < lists; i++) {
                directory().list("", "", 1);
            }
            directory().create(account, Clerk.class, NEW);
            return pass(account, others, use);
        }

        @Override
        public Promise<Void> pass(String account, List<Clerk> others, Use use) {
            if (!others.isEmpty()) {
                return others.getFirst().pass(account, others.subList(1, others.size()), use);
            }
            return switch (use) {
                case PAY -> directory().lookup(account, Clerk.class).deposit();
                case PAY_IN_A_LANE ->
                    directory().service(account, Clerk.class, "lane").deposit();
                case OPEN_BESIDE ->
                    directory()
                            .create(account + "/savings", Clerk.class, NEW.beside(account))
                            .deposit();
                case END -> directory().end(account);
            };
        }

        @Override
        public Promise<List<Promise<Void>>> useThenOpen(String account, Use use) {
            return Promise.of(List.of(
                    pass(account, List.of(), use),
                    directory().create(account, Clerk.class, NEW).deposit()));
        }

        @Override
        public Promise<List<Promise<Void>>> endThenReopen(int lists, String account, List<Clerk> others) {
            for (int i = 0; i < lists; i++) {
                directory().list("", "", 1);
            }
            return Promise.of(List.of(directory().end(account), reopen(account, others)));
        }

        @Override
        public Promise<Void> reopen(String account, List<Clerk> others) {
            return others.isEmpty()
                    ? directory().create(account, Clerk.class, NEW).deposit()
                    : others.getFirst().reopen(account, others.subList(1, others.size()));
        }

        @Override
        public Promise<Void> deposit() {
            balance++;
            return Promise.done();
        }

        @Override
        public Promise<Integer> balance() {
            return Promise.of(balance);
        }
    }
}
