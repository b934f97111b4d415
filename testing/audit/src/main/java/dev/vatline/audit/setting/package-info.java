/**
 * Each kind of cluster that the audit runs, with its faults and its trials.
 *
 * <p>Always true here: a setting runs its trials over and over while its faults last, and is judged afterwards.
 */
package dev.vatline.audit.setting;
