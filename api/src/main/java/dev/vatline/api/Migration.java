package dev.vatline.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Converts what an earlier version of a program saved. A record or a {@link Durable} class starts in form 1, and each
 * migration that it gains gives it the next form. A migration converts from one earlier form to the present one.
 *
 * <p>In a record it is a static method, whose parameter is the type that was saved in the record's place:
 *
 * <pre>{@code
 * record Balance(BigDecimal amount) {
 *     record InCents(long cents) {}
 *
 *     @Migration(from = 1)
 *     static Balance of(InCents old) { return new Balance(BigDecimal.valueOf(old.cents(), 2)); }
 * }
 * }</pre>
 *
 * <p>In a durable class it is a {@code void} method, whose parameter is a record of the saved fields that it takes over.
 * It runs once for each old object, at the start of the object's next turn, after the other fields have been set.
 *
 * <p>A component's name never changes its meaning. So a record's migration passes on unchanged each component whose name it
 * keeps, and the new form has a name that no earlier one has.
 *
 * <p>A version cannot read a form that is later than its own. A rollback across a record's migration is refused unless it may
 * park, and an object in a later form is parked.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Migration {
    /** The form that it converts. */
    int from();
}
