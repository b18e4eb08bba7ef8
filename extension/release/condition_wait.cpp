// Defines `std::condition_variable::wait` inside the extension. GCC 12 gave that function the symbol version
// GLIBCXX_3.4.30, which manylinux_2_34 systems lack, and the extension needs no other symbol of that version.
#include <condition_variable>
#include <mutex>
#include <pthread.h>

void WaitForCondition(std::condition_variable *condition, std::unique_lock<std::mutex> &lock) asm(
    "_ZNSt18condition_variable4waitERSt11unique_lockISt5mutexE");

void WaitForCondition(std::condition_variable *condition, std::unique_lock<std::mutex> &lock) {
	pthread_cond_wait(condition->native_handle(), lock.mutex()->native_handle());
}
