/** Reserves money, and then settles or releases it. */
package dev.vatline.examples.reservation;
