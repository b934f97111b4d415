/**
 * The demonstration.
 *
 * <p>Always true here: it ends by counting the money in every account, so a wrong answer fails it.
 */
package dev.vatline.cli.demo;
