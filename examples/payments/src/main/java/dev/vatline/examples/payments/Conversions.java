package dev.vatline.examples.payments;

import dev.vatline.api.Conversion;
import java.math.BigDecimal;
import org.iban4j.Iban;
import org.joda.money.CurrencyUnit;
import org.joda.money.Money;

/** How the libraries' types are saved and sent. {@code META-INF/services} lists them. */
public final class Conversions {
    private Conversions() {}

    /** What a {@link Money} is written as. */
    public record Amount(String currency, BigDecimal value) {}

    /** Writes money as a record. */
    public static final class OfMoney implements Conversion<Money, Amount> {
        @Override
        public Amount save(Money money) {
            return new Amount(money.getCurrencyUnit().getCode(), money.getAmount());
        }

        @Override
        public Money restore(Amount saved) {
            return Money.of(CurrencyUnit.of(saved.currency()), saved.value());
        }
    }

    /** Writes an account's number as text. */
    public static final class OfIban implements Conversion<Iban, String> {
        @Override
        public String save(Iban iban) {
            return iban.toString();
        }

        @Override
        public Iban restore(String saved) {
            return Iban.valueOf(saved);
        }
    }
}
