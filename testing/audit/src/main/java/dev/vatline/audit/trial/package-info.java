/**
 * What the audit's clients and operators do.
 *
 * <p>Always true here: a trial's evidence is read only after the last fault, so that a late repeat or loss shows.
 */
package dev.vatline.audit.trial;
