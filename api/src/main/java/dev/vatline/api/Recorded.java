package dev.vatline.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a method of a remote interface, or a step, as the start of a story that {@code vatline history KEY} can tell. Its turn leaves an
 * entry, and so does each turn that follows from it in any vat. See docs/develop/events.md.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
public @interface Recorded {
    /** As a {@link #key}: the whole of the first argument. */
    String FIRST_ARGUMENT = ".";

    /**
     * The component of the first argument, a record, whose text is the story's key. With none, a turn stays in the story that it is
     * in. Otherwise its key is the request's idempotency key, or else the vat's name.
     */
    String key() default "";
}
