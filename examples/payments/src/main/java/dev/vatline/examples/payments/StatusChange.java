package dev.vatline.examples.payments;

/** What a hub emits whenever a payment gets another status. */
public record StatusChange(String reference, Hub.Status status) {
    public static final String TOPIC = "payments";
}
