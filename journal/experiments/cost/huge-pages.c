#define _GNU_SOURCE
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>
void *mmap(void*a,size_t n,int p,int f,int d,off_t o){void*r=(void*)syscall(SYS_mmap,a,n,p,f,d,o); if(r!=MAP_FAILED&&(f&MAP_ANONYMOUS)&&n>=(256u<<20))madvise(r,n,MADV_HUGEPAGE);return r;}
