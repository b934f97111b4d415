/** The demonstration. */
package dev.vatline.cli.demo;
