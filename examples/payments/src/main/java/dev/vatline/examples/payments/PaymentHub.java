package dev.vatline.examples.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.vatline.api.Caller;
import dev.vatline.api.Durable;
import dev.vatline.api.Feed;
import dev.vatline.api.Promise;
import dev.vatline.api.Refusal;
import dev.vatline.api.Table;
import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import org.iban4j.Iban;
import org.joda.money.CurrencyUnit;
import org.joda.money.Money;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A hub whose accounts are all in euros. */
public final class PaymentHub extends Durable<HubSteps> implements Hub, HubSteps {
    private static final Logger LOG = LoggerFactory.getLogger(PaymentHub.class);
    private static final Money NOTHING = Money.zero(CurrencyUnit.EUR);
    private static final Money LARGE = Money.parse("EUR 10000");
    private static final Money HUGE = Money.parse("EUR 1000000");

    private final String secret;
    private final Optional<String> screener;
    private final Table<Iban, Money> balances = table();
    private final Table<String, Payment> payments = table();
    private final Table<Long, Feed.Slot<Posting>> postings = table();
    private final Table<String, Screening> lanes = table();
    private final Table<String, String> firstApprovers = table();

    /**
     * @param secret what payers sign their orders with
     * @param screener the service that screens each payment, if any does
     */
    public PaymentHub(String secret, Optional<String> screener) {
        this.screener = screener;
        this.secret = secret;
    }

    @Override
    public Promise<Money> deposit(Iban account, Money amount) {
        requirePositive(amount);
        return Promise.of(post(account, amount));
    }

    @Override
    public Promise<Money> balance(Iban account) {
        return Promise.of(balances.getOrDefault(account, NOTHING));
    }

    @Override
    public Promise<Payment> submit(String document, String signature) {
        if (!MessageDigest.isEqual(Orders.sign(document, secret).getBytes(UTF_8), signature.getBytes(UTF_8))) {
            LOG.warn("an order has a wrong signature");
            throw new Refusal("the signature is wrong");
        }
        Payment payment = Orders.read(document);
        requirePositive(payment.amount());
        if (payments.get(payment.reference()) != null) {
            throw new Refusal("the reference " + payment.reference() + " has been used");
        }
        post(payment.from(), payment.amount().negated());
        save(screener.isPresent() ? payment.with(Status.SCREENING) : payment);
        LOG.info("accepted {} for {}", payment.reference(), payment.amount());
        return screener.isPresent() ? screen(payment, screener.get()) : cleared(payment);
    }

    /** Each payer has a lane, so its payments hold up no other's. They are screened in order, since they use one reference. */
    private Promise<Payment> screen(Payment payment, String service) {
        String payer = payment.from().toString();
        String payee = payment.to().toString();
        Screening screening = lanes.get(payer);
        if (screening == null) {
            screening = directory().service(service, Screening.class, payer);
            lanes.put(payer, screening);
        }
        Promise<Boolean> isClear = screening.clear(payer, payee);
        return after(isClear).screened(payment, isClear);
    }

    @Override
    public Promise<Payment> screened(Payment payment, Promise<Boolean> isClear) {
        if (isClear.succeeded() && !isClear.get()) {
            post(payment.from(), payment.amount());
            save(payment.with(Status.REJECTED));
            return Promise.of(payment.with(Status.REJECTED));
        }
        save(payment);
        if (isClear.succeeded()) {
            return cleared(payment);
        }
        // The failure may have broken the lane. This payment waits for an approval, so the payer's next one may go on.
        String payer = payment.from().toString();
        lanes.remove(payer);
        var _ = directory().renewService(screener.orElseThrow(), Screening.class, payer);
        return Promise.of(payment);
    }

    private Promise<Payment> cleared(Payment payment) {
        return payment.amount().isLessThan(LARGE) ? approve(payment.reference()) : Promise.of(payment);
    }

    @Override
    public Promise<Payment> approve(String reference) {
        Payment payment = payments.get(reference);
        if (payment == null || payment.status() != Status.PENDING) {
            throw new Refusal("no payment " + reference + " is pending");
        }
        if (!payment.amount().isLessThan(HUGE) && !isSecondApprover(reference)) {
            return Promise.of(payment);
        }
        post(payment.to(), payment.amount());
        Payment settled = new Payment(reference, payment.from(), payment.to(), payment.amount(), Status.SETTLED);
        save(settled);
        return Promise.of(settled);
    }

    @Override
    public Promise<List<Feed.Entry<Posting>>> postings(Feed.Position after) {
        return Feed.read(postings, after);
    }

    private boolean isSecondApprover(String reference) {
        Caller caller = caller();
        if (!caller.isDirect()) {
            throw new Refusal("only a person can approve");
        }
        String first = firstApprovers.getOrDefault(reference, caller.holder());
        firstApprovers.put(reference, first);
        return !first.equals(caller.holder());
    }

    private void save(Payment payment) {
        payments.put(payment.reference(), payment);
        emit(StatusChange.TOPIC, new StatusChange(payment.reference(), payment.status()));
    }

    private Money post(Iban account, Money change) {
        Money balance = balances.getOrDefault(account, NOTHING).plus(change);
        if (balance.isNegative()) {
            throw new Refusal(account + " has too little money");
        }
        balances.put(account, balance);
        Feed.append(postings, new Posting(account.toString(), change.getAmount()));
        return balance;
    }

    private static void requirePositive(Money amount) {
        if (!amount.isPositive()) {
            throw new Refusal("an amount must be positive");
        }
    }
}
