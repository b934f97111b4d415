/** What passes between the kernel and the code that runs a program's turn. */
package dev.vatline.kernel.turn;
