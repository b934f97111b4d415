package dev.vatline.api;

import java.lang.annotation.Documented;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The name under which a class, field, table, record component, enum constant or method is saved and sent. To rename
 * one in an upgrade, give its first name here. Old and new versions then read each other's state and messages.
 *
 * <p>In a program that adopts an early release's vats, a table that gives its own name is known not to have been renamed.
 */
@Documented
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.FIELD, ElementType.RECORD_COMPONENT, ElementType.METHOD})
public @interface SavedAs {
    String value();
}
